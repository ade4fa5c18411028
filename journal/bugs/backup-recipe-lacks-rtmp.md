# The recipe for two origins left the first one with no feed

**Found by** an outside trial of a club's whole event. Only the backup's command had `--rtmp :1935`, so the first origin refused an encoder on another computer. The console advised sending to both, which the club was doing.

**Fix.** A later rewrite of the page had already added one sentence. It now gives both commands and the port to open, and the console's advice names the flag.

**Test.** TestBothOriginsOfTheManualTakeRTMPFromAnotherComputer reads the flags from the page.
