# After the upgrade, full keepers learnt of no revocation or withdrawal

**Found by** a review of the change that made a pledge count whole clusters.

**How it showed.** Three keepers had been filled with shelves of 82 kB by the third release. After the upgrade `revoke` and `withdraw` exited with 1, and no keeper took the decision.

**Cause.** Counted in clusters, the shelves took more than the pledge, and so the room that is kept for the lists. Nobody could take the excess.

**Fix.** While a pledge is overdrawn, the lists have the room that is left when bytes are counted.

**Test.** TestKeepersWhosePledgesAreOverdrawnByClustersLearnOfARevocation.

**Cost.** A keeper that is already over its pledge, by less than its clusters waste, lets its lists grow. One that is within its pledge stays within it.
