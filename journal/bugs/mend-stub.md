# A failed mend left a stub that counted as a copy

**Found by** a reading of the code from outside. It showed on the store alone, after a restart.

**Cause.** A mend created a missing file under its final name, and the store believed the size that it found at the start.

**Fix.** A missing file is rebuilt in `incoming/` and renamed. A file that was found at the start is measured against its manifest before it is first confirmed, and all are measured in the background at once.

**Test.** TestAFileThatIsCutShortOrHalfMendedIsNoCopyAfterARestart.

**Cost.** One small read for each shelf after a start.
