# A sender said that nothing was owed on a card that was mounted late

**Found by** an outside test of sending from the field.

**How it showed.** The card was mounted 4 s after the start. The sender exited with 0, and 13 s on the card were not archived.

**Cause.** The folder was read once, and nothing noticed that the path came to lead elsewhere.

**Fix.** The sender reads the folder again whenever it may be another. If a drive covers the folder, the sender moves its recording onto that drive, through a handle that it has kept. It never writes below a drive that has gone. Seconds on a drive that another has replaced are named, and the exit is 1.

**Other options and wrong turns.** Staying in the covered folder is simpler, but after a crash no start would ever see those seconds.

**Test.** TestACardThatIsMountedLateIsRead and TestTheRecordingMovesOntoACardThatIsMountedLateAndNeverBack.
