# A caller that had given up was let in after its wait

**Found by** a whole run of CI, in TestARevokedStationStaysOut, and then traced by an outside test. After a restart with slow keepers, viewers played a source's second 100 after its second 105, and the live source was cut off.

**Cause.** The guard kept a request with the disk's token waiting for up to 10 s, and then treated it as new. [The first fix](older-post-takes-over.md) covered only the case in which the newer request was still on air.

**Fix.**

- The guard judges a request when its wait is over, and refuses one whose sender has hung up meanwhile.
- A hang-up cannot always be seen, since the FIN may wait behind unread chunks. So the source remembers the arrival of the newest POST that has been on air, and refuses each older one.
- A POST's token is checked again before each chunk. Before, one that was let in and stayed idle outlasted the replacement of its token. That was found by reading.
- A control counts its wait at the guard towards its 3 s on every system. Only Linux did, by the kernel's time of arrival.

RTMP, SRT and `umbra send` wait in the same place, and were not changed. They send no video until the origin has accepted them, and a session takes its input over only with a keyframe. So an abandoned one displaces nobody, as TestAnEncoderThatGivesUpWhileItIsKeptWaitingDisplacesNobody shows for the first two.
An RTMP encoder that sent video without waiting for the answer would be an exception. None is known.

**Tests.** TestACallerIsJudgedWhenItsWaitIsOver, TestAnOlderPostIsRefusedAfterANewerOneHasLeft and TestAPostThatWasLetInBeforeItsTokenWasReplacedIsRefused.

**Cost.** One hash for each posted chunk.
