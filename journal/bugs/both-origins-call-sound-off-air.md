# Both origins called sound off air, and one that stood by could archive none

Outside tests of the sources and of takeovers found it. With feeds 5 s apart, a picture stopped for 34 s under a commentary. Each origin stood by at the moment when its own picture came back, so both named the sound `off-air-`, and `close` exited with 0.
Separately, sound that had been judged on air stayed on the disk for good once its origin stood by.

Both origins now go by who acted when the earlier feed came to the sound's end. The later one knows that time from its measured skew. An origin that stands by puts the file on keepers itself, and has the other sign the entry.
If no skew is known, and most of the sound was on air at an origin that has given way since, the file is kept for the operator. `export` writes once what both origins have archived for one pause.

| Try | Result |
| --- | --- |
| Archive it at any origin that acted at some time during the sound | Not built. With two encoders it publishes the microphone of a camera that has died. |
| Keep it for the operator whenever the origin had acted for most of it | In 3 of 4 runs `close` waited for a copy of sound that was archived. The first origin acts for 25 s of such a pause. |
| Let `export` drop equal sound that is dated within 9.5 s | It dropped a tone that was played again in the next pause. |

TestAStandbyJudgesSoundByItsRoleAtThatTime, TestAnOriginThatStandsByArchivesTheSoundThatItHadOnAir and TestSoundThatBothOriginsHaveArchivedIsWrittenOnce show it.
