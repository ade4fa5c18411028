# A slow upload lost the replay of a long show

**Found by** an outside test of the archive at the event's size.

**How it showed.** With all eight keepers up, a viewer with 1 Mbps of upload got 38 of 3,600 seconds, with status 200. After three keepers had retired, another playlist lacked 1,031 seconds that their successors had.

**Cause.** Before each playlist the viewer asked every holder about every second at once. The questions shared its upload, all took over 5 s, and a timeout counted as "not held".
In the second case it asked only keepers that claimed a shelf, and one with many shelves takes minutes to claim a new one.

**Fix.** An answer is yes, no or unknown, and only no leaves a second out. A keeper's first question names 16 shelves, and only silence to that one shows it to be out of reach.
Later questions name 512, four at a time, and their failure says nothing. A check of over 1,024 shelves first asks the entries' holders for 2 s, and does not doubt the shelves of one that had all that it was asked about.
Before a shelf is called unavailable, up to 32 other keepers are asked for a second.

**Test.** TestASlowUploadNeverMakesASecondOfALongShowUnavailable, TestOnlyTheSecondsOfALongShowWhoseHoldersAreAllDownAreUnavailable, TestAShelfIsAvailableAtASuccessorThatHasYetToClaimIt

**Cost.** On a slow line, a long replay can list a second that its running holders have lost, if the questions did not reach it. A check that finds something missing takes up to a second more, and a long one up to 10 s in all.
