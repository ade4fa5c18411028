# A keeper whose drive was away for 3 s was ignored for a day

**Found by** an outside test of the archive. With three keepers, nothing was archived any more.

**Cause.** One failed audit was taken for a lie, though the keeper had only said that it could not show the piece. Repair had the same mistake.

**Fix.** `upload.Audit` reports a lie only if the keeper fails, still says that it holds the shelf, and fails again. A keeper answers a read error as a fault of its disk.

**Test.** TestAKeeperWhoseDriveFailsAnAuditIsNotTakenForALiar. The tests of keepers that discard are unchanged.

**Cost.** Two more calls after a failed audit. A keeper that acknowledges and then admits to having nothing is only passed over for a while; its copies never count.
