# A branch of the small picture went dark behind one late viewer of the full one

**Found by** a trace of the schedule with the most dark seconds, `--lines` 910607. It had 475 of the 927 in 400 schedules.

**How it showed.** Long after the faults, an origin of 6 Mbps sent its small children nothing for seconds. 113 viewers were dark for up to 11 s.

**Cause.** Between the two pictures, the child that had waited longest went first. A branch's wait counts for at most 1 s. A joiner on trial, and the late leaf that was to move below it, both counted for more, and together they took the whole uplink.

**Fix.** A child of the small picture that feeds others goes before any child of the full one, unless it must go or seems to have failed.

| 35 schedules with many dark seconds, on three new seeds each | Runs with `lost-to-joiner` | Full chunks lost after admission | Dark seconds after admission |
| --- | --- | --- | --- |
| Before | 13 | 13,378 | 6,769 |
| Such a child goes first only once it is 0.5 s behind | 12 | 15,039 | 6,342 |
| **It always goes first** | **5** | **12,784** | **5,298** |

A few runs make most of these sums, so a tenth either way is chance.

**Test.** TestABranchOfTheSmallPictureIsServedBeforeTheFullOne

**Cost.** While small branches catch up, the full picture waits: about 0.2 s at 6 Mbps for each that is 4 s behind.
