# Viewers played seconds again between origins whose clocks were far apart

**Found by** the random schedules with two origins: `umbra-lab replay --backup 300446`.

**How it showed.** The first origin restarted in a split with its clock an hour off. When viewers moved to the backup, some reported a gap and then played up to three seconds again, under higher numbers.

**Cause.** Dates on such clocks cannot be compared, so a viewer gave up only the chunks that came within 1.5 s of its last one. The backup's stream was 3 s late.

**Fix, in part.** Once the new run has told its time, the viewer dates both chunks on its own clock.

| Attempt | Runs of that schedule with a repeat, of 40 | Chunks lost |
| --- | --- | --- |
| None | 35 | 892 |
| Compare on the local clock, once the time is known (kept) | 21 | 894 |
| Also give up every chunk until the time is known | 15 | 906 |

The last would cost seconds after any restart with a wrong clock, where viewers now lose none.
Comparing pictures with the last chunk was not tried, because the repeat often begins one or two chunks earlier.

**What is left.** A viewer that gets the chunk before the time, or has not heard that there are two origins, can still repeat. That is a known issue.

**Tests.** TestAViewerThatKnowsBothOriginsClocksPlaysNoSecondTwice, and the expected failure TestAViewerRepeatsNothingBetweenOriginsWithWrongClocks.

**Cost.** If the time came by a round trip of over 0.5 s, one chunk too many can be given up at such a move.
