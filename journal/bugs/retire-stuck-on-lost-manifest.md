# A keeper could not retire from a read-only drive with a damaged shelf

**Found by** an outside test of the archive.

**How it showed.** The first sector of one shelf was zeroed. Retiring never ended, and was not called stuck.

**Cause.** Others' proofs are checked against the keeper's own manifest, which it could neither read nor mend.

**Fix.** On such a drive nothing is deleted anyway, so the proofs of three hosts count unchecked. A damaged shelf that cannot be handed over makes the keeper stuck.

**Test.** TestAKeeperRetiresFromAReadOnlyDriveThatHasLostTheStartOfAShelf.

**Cost.** None.
