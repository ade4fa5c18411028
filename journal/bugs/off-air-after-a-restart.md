# An origin that was cut off archived video from after the end

**Found by** the developer of the first fix, who left a test for the restart, and by a reader of the code, for several ends.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Word of the end came after a restart, or while the disk was still being read. | The stretch applied only to the present run's chunks. | It also applies to those that earlier runs left in the spool. |
| Word came, and then a restart, before keepers did. | The chunks were dropped only at their turn to be deposited, and the stretch was in memory. | They are dropped at once. |
| The show was ended and reopened twice during one outage. | Only the last stretch was a decision. | Each is one. |

An end that was made at the origin itself drops nothing, so an earlier run's wrong clock cannot cost a chunk there.

**Tests.** TestWhatACutOffOriginSignedAfterTheEndIsNotArchivedAfterARestart and TestAnOriginThatMissedSeveralEndsLearnsOfEach.
