# A keeper's traffic was not saved after its drive was replugged

**Found by** an outside test of the operator's tools. A restart then lifted the monthly cap. `played-*.json` was written in the same way.

**Cause.** The file stayed open, on a device that was gone.

**Fix.** A mark checks that its file is still the one in the folder, and opens it again if it is not or if the write fails.

**Test.** TestAMarkIsSavedAgainAfterItsDriveWasAway.

**Cost.** Two `stat` calls for each write.
