# False statements about a retired keeper

**Found by** an outside check of the pages in a browser. After `keep --retire` succeeded, its page still said "Leave umbra running". Retired keepers counted as present.

**Cause.** The process exited before the page next asked, and the page kept its last sentence. A retired keeper's record said that it was open.

**Fix.** The process runs on for 2 s, and a page whose program has gone drops what it said of it. A keeper that has handed everything over signs a record that is not open.

**Test.** TestARetiredKeeperIsNotPresentUntilItLendsAgain. TestTheKeepersPageAsksNobodyToLeaveAStoppedUmbraRunning has the page's part.

**Cost.** `--retire` ends 2 s later.
