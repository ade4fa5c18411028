# `authorise` made a restored copy pass for the original

**Found by** an outside test of the operator's tools.

**How it showed.** A folder was put back from a copy, and `authorise` was run before the origin. With `--reopen` in its usual command, the origin then undid a confirmed end. A backup took a token that had been replaced.

**Cause.** The command renewed the folder's seal, so that the start would not forget the new station with the earlier ones. But the end, the secrets, the origin's role and the count of losses all go by that seal.

**Fix.** Only an origin makes a seal whole. The command leaves a third file in it, which says that the earlier stations are already forgotten.

**Other options.** A note beside the broken seal would have outlasted a second restore over the same folder, and that copy's stations would have been trusted.

**Test.** TestACopyStaysACopyUntilItsOriginHasStarted, which failed without the fix.

**Cost.** None.
