# The origin is a debtor like any sender

## The problem

Two outside scripts showed it on real programs. An encoder sent three times the stream's rate, and 210 of 300 frames were only set aside.
A camera's picture stopped after 8 s, and its 30 s of commentary stayed in `not-archived/`. Both times `close` exited with 0, after which nothing can be added.
Senders and stations were debtors, but nothing counted the origin's own files.

The invariant is now that whatever was on air is archived or owed.

## Seconds over the rate

| Option | Result |
| --- | --- |
| Owe them, and let the operator join the files | `close` is right, but OBS at its default rate would leave hours of files to join by hand, and nothing beyond 1 GiB. |
| Archive them as files | No replay or export would have them. |
| Archive them as chunks that no viewer got | The export has 300 of 300 frames. **Chosen.** |

That path existed, for an origin that might have missed a raise of the rate. Taking it always deleted that doubt and its plumbing.
The old reason against it was the origin's upload, but the archive gets only what viewers leave, so the seconds wait in the spool.

The first version archived everything. TestAFloodAfterAFreezeIsNotKept then kept 1,999 of 2,000 chunks that came in one instant, which would fill keepers for good.
So a source whose chunks keep taking under a quarter of a second on its own clock is still dropped. Those chunks are set aside, and owed.

## Sound with no picture

A reader can leave out a second that proves to be from off air, but not a file. So a file is archived only if the origin has all decisions for its whole time,
no time off air touches it, and its telescope was the chosen one throughout. That time begins at the last picture, since an encoder's queue can make sound older than it seems.
A file that an end or a cut falls into is not trimmed, because its sound has no dates of its own. It stays owed.

The verdict goes into the file's name before the upload, so an origin with no keepers can restart. A file with no verdict from an earlier start is left to the user: its clock has never met the present one.
A sender asks the origin about each file, and the same code answers.

With the files archived, the script still failed: the export had 8 of 38 s of sound, and `close` rightly exited with 0. So `export` now puts such a file into the pause that it belongs to,
and holds the last picture. It has 38 of 38 s. The replay still lacks it.

## The debt

It is one entry in the list that senders and stations are in, so the other origin, the checkpoints and `--give-up` needed no change.
A wrong first guess was that every file in `maybe-on-air/` should count. Each plain end leaves one there, the second that it falls into, so every ordinary event would have needed a click. Only video that counts as lost is owed.

With two origins, each file was archived once, and one that an end at the parted other origin fell into stayed owed. But one `export` in five lacked the file, with no word.
Both origins had signed the last second, microseconds apart, and the copy that the show leaves out passed for a chunk beyond the span.

An audit on the real programs then found two more exits with 0. After an end in mid-commentary, the console said `owed` and `close` refused, but `export` had 5 of 20 s of sound and no doubt.
Checkpoints already carry the debts under the origin's signature, so it now reads the origins' own there. A sender's debt is no doubt, since every running sender has one.
And with a microphone that started late, ffmpeg sent all in a burst. The sound was dated 3 s before the first picture, and was dropped with no word. Each file in the span is now written, or named with exit status 1.

With one picture every 5 s, an end leaves one owed file, with the next picture and the sound from both sides of the end. That debt is true, but the advice was not: it said to add the files and then take them out, and `add` refuses whatever lies in an origin's data folder. Each message now says to move them first.

## A power cut under a hung disk

With no keeper on, only viewers have those seconds. Since they [can go back](going-back.md), programs keep 15 minutes of signed chunks.

| Option | Verdict |
| --- | --- |
| Hold each second until the disk has it | Not built. A hung disk would stop the show. |
| A message of the tree that carries a chunk upwards | Not built. It would share the line with live slices, and every relay would have to pass it on. |
| The origin calls its viewers, as it does keepers | Not built. Every viewer would have to answer strangers' handshakes. |
| A viewer calls the origin, and sends what that counts as lost | **Chosen.** Only the origin's own children call, three times after a change of state. The origin takes only numbers that it has counted. |

On real programs, 3 of 6 played seconds were lost without it, and none with it. A wrong guess was that a viewer loses its parent at a restart. It stayed at depth 1 throughout, and never asked.

At first only programs whose page had been opened kept anything, and an origin's children are mostly servers, which have no page. Now each child of the origin starts that store.
A ring in memory would spare their disks, but 64 MB hold 4 minutes, and the show that goes on after the restart would push those out before the origin has asked. The children are few, so the disk won.
Two more holes showed with it. A child that the restart moved down never asked. And if the disk took no chunk of a run, the origin asked only for the last one, so it now asks for the 1,000 before too.

Browsers give nothing back, and nobody has what is older than 15 minutes. An origin with a hung disk, no keeper, no backup and only browsers below it still loses those seconds, and counts them.
Two origins take nothing, since a viewer may have played what one signed after the other had ended the show.
