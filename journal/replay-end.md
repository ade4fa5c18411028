# The end of a replay

Both pages took the end of their video for the end of the show. A marker's replay that was opened during the show played for about 9 s, and then stood still with no word.
Under heavy load, 2 of 40 replays on the Archive page also [ended 4 to 5 s early](bugs/replay-stops-at-ffmpegs-pause.md).

Now the video's end proves nothing. The page compares it with a new list, and plays the rest or says that there is none.

| Page | How it goes on | Cost |
| --- | --- | --- |
| The Archive page | It loads the new playlist at the same moment. If the same part fails twice, or hls.js has passed over two segments in a row, it says which. | The picture stops for that load. |
| The page that needs no install | It asks the keepers again once it has fetched all of its list, which is 15 s ahead of the picture. | Three lists every 4 s while it follows the show. The wait doubles while nothing comes, up to 10 minutes. |

A playlist of type EVENT would let hls.js follow the show by itself. It was not built, because such a list may never change, and keepers that return change it.

**Wrong turn.** The first version told the video of its end as soon as the list was used up, and appended to it later. If Chromium's decoder had seen that end,
it leapt over everything that came after: two stretches of 4 s in 27 s. The page now tells it only 1 s before, and seeks if more comes after that.

The Archive page at first waited for the video's `ended`, and stood still in 5 of 6 runs in which the encoder was restarted again and again. The first guess, a start at the very end of a segment, was wrong.
hls.js had loaded everything, and had not ended the video, which had a small hole. Waiting at the last listed segment now counts as the end too, and 38 restarts then passed.

The cause of the early ends has not been traced. The test makes one by cutting the video's buffer short.
