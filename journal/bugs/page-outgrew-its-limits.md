# The page outgrew its limits

**Found by** TestSiteIsSmallAndLeavesOtherPagesAlone and TestThePageStartsWithOnlyWhatWatchingNeeds. The fixes for computers that pause and for going back had left the site 1 kB over its 930, and the first download 2 kB over its 840.

**Fix.** The limits stay. The first download leaves out more of what never runs there: calls of methods by reflection, FIPS mode's random numbers, GCM for other ciphers, and some of the runtime's debugging aids.
The code of the curve P-256, whose table was already cleared, is in neither file. The site now takes 926 kB, and the first download 836.

**A wrong guess.** `runtime.saveAncestors` looks like a debugging aid, but runs for each new goroutine and returns at once. Without it the page fetched the whole module, and the test saw that.
