# A restored origin published a file that had been withdrawn

**Found by** a trial of the operator's tools.

**How it showed.** A file was withdrawn while three of six keepers were off. The other three went off, the first three returned, and the origin was restored from its key. It refused stations, since it knew that three keepers were unread.
But `publish` exited with 0, and the edition has the withdrawn file for good. A backup that had been off did the same after a takeover.

**Cause.** Only the admission of stations waited for the origin to know all decisions.

**Fix.** `publish` shares that wait, and fails after a minute. It holds for a lost disk, a copied folder, and a restart of an origin that has had a partner.

**Tried and undone.** A separate check showed that the first origin then cannot publish after an ordinary event, once its backup and three keepers have left. So it was let through on its own disk.
A reader showed that it then publishes what the backup withdrew meanwhile. An edition cannot be taken back, so the wait stays, and the error names a way out.

**What is left.** A single origin does not wait after a restart, though its disk may be a snapshot. An origin that is parted from its partner cannot know what that one decides.

**Test.** TestARestoredOriginPublishesOnlyOnceItKnowsWhatWasWithdrawn.

**Cost.** If three earlier keepers never return, such an origin cannot publish until it has forgotten them, which takes from 1 to 30 days, or until the operator deletes the two files that the error names.
