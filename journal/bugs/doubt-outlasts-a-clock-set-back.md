# A copy's doubt did not end after the clock was set back

**Found by** CI, in TestEverythingFailsAtOnce. Here it showed in 1 of 54 runs.

**How it showed.** `get --stream` was silent for a minute and then failed, though the origin and all keepers ran. Every list was called short, for as long as the clock had been set back.

**Cause.** The origin had started on a copy and was killed before it had heard a keeper, so that run's last checkpoint said "unknown after T". The next run heard the keepers. But readers let a doubt end only when a run without one has gone on beyond T, and its clock was an hour behind T.

**Fix.** A run without the doubt signs such a checkpoint again without it. It leaves alone those of another computer if the broadcast has two origins, since that run may still be signing its own.

**Test.** TestACopysDoubtEndsThoughTheClockWasSetBackMeanwhile

**Cost.** None. No format changes.

Two other designs were dropped. A new field that names the settled doubts would have made released keepers refuse the checkpoint. An extra checkpoint with an empty span beyond T would have looked like an unknown run, which puts an origin in doubt.
