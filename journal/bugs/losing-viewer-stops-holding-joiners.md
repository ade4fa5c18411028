# A viewer that was losing seconds stopped holding joiners back

**Found by** the simulator's checker, as `lost-to-joiner`.

**Causes.**

- A late viewer tells the origin, which then [holds joiners back](../late-viewers-first.md). It stopped after 20 s, which were often over before it lost anything. It also stopped whenever a skip made it less late.
- When the origin's own line sags, its children take their lines for slow, and rest. A rest lasted for as long as the small picture was late, up to 30 s, though that was late for the same reason. Joiners got the places meanwhile.

**Fix.** A viewer tells the origin for as long as it is 6 s late and searching. A rest waits for a late small picture only if the viewer's own line may be the cause.

**Tests.** TestAViewerHoldsJoinersBackForAsLongAsItLacksAParent and TestARestWaitsForTheSmallPictureOnlyIfTheLineMayHaveMadeItLate

**Cost.** Joiners without upload wait more often in a small audience that is short of room. The origin's bound of 30 s at a stretch, and half of the time, stays.

## Attempts

These are 20 schedules that had failed or lost much, each on three seeds for its delays. A difference of under 4 runs is chance.

| Change | Runs with a violation | Full chunks lost after admission | Dark seconds after admission | Kept |
| --- | --- | --- | --- | --- |
| None | 22 | 6,906 | 2,407 | |
| [Forced moves](forced-move-never-ends.md) and [silent lines](silence-counts-as-a-full-line.md) | 14 | 7,050 | 2,484 | Yes |
| Those, and a line is not narrow if the full picture's datagrams come close together | 21 | 8,232 | 2,858 | No. Lines that were narrow passed for wide. |
| Those, and a queue is not the viewer's own if the small picture meets none | 15 | 7,241 | 2,624 | No |
| **Those, and this fix** | **11** | **6,304** | **1,969** | Yes |
| And a viewer that skips goes on telling the origin | 9 | 6,321 | 2,050 | No. It left nine seconds unarchived in schedule 105, whose full origin is a known issue. The next two rows include it. |
| And a narrow line that skips keeps the small picture | 9 | 6,430 | 2,009 | No |
| And half of the origin's bound is kept for viewers that are losing | 9 | 6,430 | 2,009 | No |

The schedules were chosen for failing, so any change that deals them anew looks like a gain. These changes act seldom, and leave most runs as they were.

## What is left

- Lines of 2.6 Mbps with round trips of 0.7 s, which have no time to spare.
- A queue at the parent still makes a fast line look narrow. Its viewer then drops the small picture when it needs it.
- A viewer that has a parent and keeps skipping can stop telling the origin.
- Several late viewers can use up the origin's bound, which is there because anybody can claim to be late.
