# An origin threw away video from on air that it could not show

**Found by** a review of the project's own records.

**How it showed.** What waited at an end, a stop or a new key was counted as lost and deleted, though ffmpeg had exited with 0. So was the second that an end fell into.

**Cause.** Nothing took such video.

**Fix.** It goes to `maybe-on-air/`, and is counted as before.

**Other options and wrong turns.** Archiving it would publish for good what the operator has just stopped, perhaps because it was the wrong file or a stolen key.

**Test.** TestVideoThatWaitsAtAnEndIsSetAside, TestTheChunkThatAnEndFallsIntoIsSetAside and TestAFileThatIsSentAtOnceIsNotCalledLiveAndAStopCountsItsRest.

**Cost.** Up to 1 GiB of disk in each run.
