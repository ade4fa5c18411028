# A server that took over 7 s to restart raised no warning

**Found by** an outside test of the operator's tools.

**How it showed.** `restarted` was false after each reboot.

**Cause.** Only a line that was still up counted as having failed.

**Fix.** Any process that this origin has heard, and that went without saying so, has failed.

**Test.** TestAServerThatComesBackLateOrElsewhereHasRestarted

**Cost.** None.
