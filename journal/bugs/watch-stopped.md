# A stopped watch exited with 0 and left a frame out

**Found by** an outside test of the archive.

**How it showed.** In a folder of 30,000 files the watch scans every few seconds. A frame that came after the last scan was not counted.

**Cause.** Nothing looked at the folder when the watch was stopped. With `--data`, the command guessed the outcome from the last progress line.

**Fix.** The watch scans once more before it answers. With `--data` the command closes only its sending direction, and the origin gives the outcome.

**Test.** TestAStoppedWatchAnswersForTheFilesThatCameLast

**Cost.** Stopping takes one scan. With `--data` it waits up to 10 s for the origin, and then exits with 1.
