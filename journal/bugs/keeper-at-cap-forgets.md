# A keeper at its cap forgot that it had retired, and ignored its own disk

**Found by** an outside test in a browser.

**How it showed.** It said that it had not retired yet, with no shelves. With the other keepers off, its owner got no list.

**Cause.** At the cap the keeper is opened anew and not run. Having retired was only in memory, and the page read only from a keeper that ran.

**Fix.** An empty file records it, and the page reads from the paused keeper.

**Test.** TestAKeeperAtItsCapStillKnowsThatItHasRetired and TestAKeeperAtItsCapServesItsOwnerFromItsDisk.

**Cost.** None.
