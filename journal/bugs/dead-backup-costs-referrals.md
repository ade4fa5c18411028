# A dead backup cost a joiner a retry for each referral

**Found by** a review of the code.

**How it showed.** After its second referral from the origin, a joiner tried the backup after every one.

**Cause.** The origin that had last referred it was never forgotten.

**Fix.** It is forgotten when the joiner gets a place, and the other origin is tried after the 2nd, 4th and 8th referral in a row, and so on.
Forgetting it at each try only halved the cost.

**Test.** TestADeadBackupDoesNotCostAJoinerEachReferral.

**Cost.** None.
