# An old copy added files to a closed archive

**Found by** an outside test of the operator's tools.

**How it showed.** A copy of the origin's folder archived a file among new keepers. The first keepers' closed list lacked it, so `rclone sync` deleted it from a mirror.

**Cause.** A new station file, and `add` at the origin, were let past the wait for earlier keepers. No revocation can apply to them, but a closing does.

**Fix.** They wait too, unless the operator [says that it was not closed](../any-start-may-be-old.md).

**Test.** TestAnOldCopyAmongNewKeepersAddsNothingToAnArchiveThatMayBeClosed.

**Cost.** One more command after a restore whose earlier keepers are all gone.
