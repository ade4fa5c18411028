# Ctrl-C at a sender dropped the frames that SRT held

**Found by** an outside test of sending from the field.

**How it showed.** ffmpeg had exited with 0. The sender lost the last 16 frames, and exited with 0.

**Cause.** It closed the connection at once, and the library throws away what it holds.

**Fix.** A sender first reads all that had come. An origin that hangs up counts the latency as lost.

**Test.** TestARecorderThatIsStoppedTakesWhatSRTStillHolds.

**Cost.** Stopping takes up to the latency longer.
