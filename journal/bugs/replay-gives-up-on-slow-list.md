# The Archive page never offered the replay if its list was slow to come

**Found by** a trial of the pages, when the keepers needed over 30 s to send the list of a show's seconds.

**Cause.** The page gave up on every request after 30 s. umbra ends a search when its client leaves, so each try began again from nothing. hls.js did the same to the playlist after 20 s.

**Fix.** The requests that need the list wait for up to an hour, the playlist's too. umbra itself gives up on keepers that are silent.

**Test.** TestTheReplayWaitsForAListThatIsSlowToCome, in which a proxy holds each such request for 31 s.

**Cost.** If umbra is frozen after the page has asked, the page goes on saying "Asking the keepers…". Other players keep their own time limits.
