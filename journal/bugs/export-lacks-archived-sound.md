# Sound with no picture did not reach the export

Outside tests of the sources and of takeovers found four ways.

| What happened | Cause | Fix |
| --- | --- | --- |
| A picture came back between keyframes after 30 s, and `export` left the sound out. | Only a break counted as a pause. | The chunks' dates show the pause, and the pictures go on after the sound with none lost. |
| The last sound of a slow camera behind `umbra send` was dated 15 s early. | The earliest time at which it can have been made was also its date. | The sender asks about that whole time, and hands the file in with its own. The protocol is the same. |
| One read error ended a file's delivery. | Any error was taken to mean that the user had removed it. | It is offered again, and the user is warned meanwhile. |
| A sender gave up after 15 s while its line was down. | "All that is owed needs an absent origin" also held when no second was owed. | It stays unless one origin answers and another does not. |

An outside test of the fixes then found that a cut 1 to 1.5 s after an exposure made `export` exit with 1. That sound is now archived, and was put after the next telescope's first chunk, which is within the dates' slack.
Of the chunks within that slack, `export` now takes the nearest that a pause follows (TestSoundUpToACutFollowsTheExposureBeforeIt).

A later start of a sender still leaves such a file to the user, since it cannot tell its time.

TestSoundGoesIntoAStallThatEndsBetweenKeyframes, TestAnExportKeepsThePicturesThatGoOnAfterSoundWithNoPicture, TestASendersSoundIsDatedByItsOwnStart, TestSoundIsOfferedAgainAfterAReadError and TestASenderStaysForItsSoundWhileNoOriginAnswers show it.
