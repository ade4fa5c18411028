# On a busy computer, a chunk that ffmpeg had encoded counted as a failure

**Found by** a test run under heavy load.

**How it showed.** "WaitDelay expired before I/O complete", after which the picture is thinned for 10 s.

**Cause.** The 100 ms that were meant for a killed ffmpeg also limit the reading after a success.

**Fix.** The output is read to its end before the wait.

**Test.** TestOutputThatIsReadAfterFFmpegHasExitedCounts

**Cost.** None.
