# The origin's own page told wget that no origin confirms the list

**Found by** an outside test of the clients.

**How it showed.** A mirror's files had later dates, as after `cp -r`. The documented wget got 503 from the running origin at every run, and exited with 8.

**Cause.** That answer had its own check of the list, which called the origin. The origin never calls itself. The check also failed at any peer just after a new file had been archived.

**Fix.** It uses the check that all other answers use, which searches again if the list is not confirmed.

**Test.** TestTheOriginsOwnListIsCurrentForWget

**Cost.** None.
