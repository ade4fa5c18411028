# A viewer names only the causes that it has seen

Outside tests showed these faults now and then. The simulator's `EachViewer` option, which reads each screen once a second and can weaken one host's own link, made the first two repeatable.

## A fast line was called slow

A volunteer's upload fell from 20 Mbps to 1. Its viewers said `slow-line`, in 11 of 25 simulated runs until the end, and the console left them out of its advice.
I had guessed at a stale verdict from the spacing of the small picture's datagrams. The traces showed that they were still fed by the volunteer, and that one second of queue at its end had been enough for the verdict.
Viewers without processor time said the same, because the wait in their own sockets counted as a queue on the line.

What a viewer does about a slow stream is unchanged, since the small picture helps whatever the cause. Only the name is new. It is `slow-computer` if every datagram of an interval waited for the processor.
It is `slow-line` if the sender said that it had upload to spare, three senders did no better, or the small picture's spacing shows it. Otherwise it is `slow-stream`.

| Rule | Viewers that blamed a fast line |
| --- | --- |
| One sender is enough | 626 s in 10 runs, and 278 s in 3 runs without processor time |
| The sender must say that it has upload to spare | For up to 11 s each, because the sender needs that long to notice |
| Its word does not count if it had been feeding the viewer well | None in 40 runs |

So a line that slows down is called slow only once the spacing or the next try confirms it. A server that is starved of processor time and still claims its upload can pass for a slow line.

## A weak head darkened its building

The head's own link fell to between 0.15 and 0.5 Mbps. It then brought a steady trickle, five seconds late, which counted as healthy in every other moment. Each such moment renewed its claim to lead, and began its heir's wait again.
When the heir did take over, its siblings stayed, because their parent was still heard.

| Rule | The worst other screen's dark seconds, summed over 240 runs with 4 screens | Longest |
| --- | --- | --- |
| Before | 263 | 23 s |
| A picture is sound only with 3.5 s in hand, or while it gains | 228 | 16 s |
| Also: dark time adds up, and a dark screen moves below a neighbour that is sound | 16 | 4 s |

With 12 and 40 screens, the sum over 48 runs fell from 268 to 18.

## The small picture stopped on a slow line over TCP

Over TCP every line seems wide, so the viewer tried the full picture about every 10 s, even with 2 s in hand. A try leaves seconds of data in the connections, which cannot be taken back.
The small picture waited behind that, blamed its parent and moved, and each move left one more backlog. The simulator's TCP has no such buffers, so these figures are from the real programs on 0.5 Mbps.

| Rule | Dark seconds in a minute, for the viewer whose line had slowed down |
| --- | --- |
| Before | 0, 2, 0, 3, 4, 0, 0, 0, 3, 1, 5 |
| A try waits until the small picture has 5.5 s in hand | 0, 0, 0, 4, 1 |
| Also: the small picture has longer timeouts | 0, 1, 2, 0, 0 |
| In place of those: it blames no parent that is alive, for 10 s after a try | None in 6 runs |

Holding a connection's waiting data to half a second made the dips a little shorter still. It was not kept, because a far and lossy path needs that time for one repeat.

## "Behind" came late, or stayed

Among 35,000 processes on starved machines, "behind" came up to 2.7 s late on `/played`. It had to wait for the tree's turn, and then pass two goroutines. Each chunk now carries the time until which it is live, and the
goroutine that writes `/played` has its own timer. That run was not repeated. A process that is not scheduled at all still says nothing, and saying "behind" early would be untrue.

A slow request for the time makes a viewer overrate its lag. It asks six more times, and then not for 40 minutes.
Asking every 15 s for as long as it seems late (7a153019) was taken out again. With it, one of the 20 seeds of TestViewersOnNarrowDownloadsNameTheirParents had `sent-away`, and without it none has.
That may be chance, or the cost of more requests on lines that are already full. It was not traced.

The second attempt asks every 15 s only while the clock's margin is over 1 s, the stream seems that late, and the download has no queue. A request then costs a full line nothing, and all 20 seeds pass.
Each picture also takes the other's quick answer. A viewer whose requests took 1.8 s for two minutes has its true lag within 25 s of the end of that load. Until then `/status` gives the margin.

## One picture lacked the time that the other had

In `replay 70905 --backup --seed 31`, the origin returns with its clock 45 s slow. A viewer's full picture had the new run's time at 28.06 s. Its small one began to get that run at 29.70 s, too late to overhear the answer.
Three requests through its parents went unanswered, so it played by the old clock, and said "behind" from 30.30 s to 33.49 s with a lag under 3 s.
A picture that has to repeat a request now takes the other picture's clock, if it says "behind" and would be live by that clock. That viewer is then live at 30.43 s.
Taking it also when the viewer is truly behind changed 3 of 20 schedules with a backup, and gained nothing.
Taking it before the first request would save up to one retry. That is untried, since it would change the timing of more simulated takeovers.

## Screens inherited a false blame

A head told its screens only that the full picture came too slowly, and one that had seen nothing itself called that `slow-line`. Making "unknown" the zero value would have taken the true reason from screens on a slow line.
So the head passes on whether it has proved its line the cause, in a spare bit. Behind a relay that sagged, five screens said `slow-line` for 164 s in six runs, and now for none.

## The title went away

Notes were void once the stream's time was 15 s past theirs. A viewer that came back after a long break thus had none until their next repeat, which takes up to 4 s in the small picture. They are now void after 15 s of stream that has really come.
The report had been of two reopenings. Reopenings alone did not show it, in 16 mixes with restarts and short outages, so that case may have had another cause.

## What it costs

In 200 paired schedules with `--lines`, 108 played alike. The seconds lost after admission were 1.04 times as many (0.91 to 1.20), and the dark ones 0.92 times (0.79 to 1.07). Four seeds of `schools` lost nothing in either build.
