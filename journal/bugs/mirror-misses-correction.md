# Mirrors kept withdrawn bytes, and missed corrections

**Found by** an outside test that imitated users' reports. Once a frame's first version was withdrawn, rclone never fetched its correction. `wget -N` missed the correction of a frame that was dated in the future.

**Cause.** A correction was dated by when it was added, but only while an older version was listed. That date could also be earlier than the one that it replaced.

**Fix.** The index dates a name from all its versions and withdrawals, so that each change gives a later date than the name has ever had. That includes a withdrawal which brings an earlier version back.

**Test.** TestMirrorsFollowCorrectionsAndWithdrawalsOfAFrameFromTheFuture.

**Cost.** A row of a page has one more field. A mirror fetches each name that has several versions once more after the upgrade, and again when any of them is withdrawn.
