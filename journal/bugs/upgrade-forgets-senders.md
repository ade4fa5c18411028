# `close` shut a sender out after an upgrade, or a restart with a full disk

**Found by** an outside check of the clients' record.

**How it showed.** A sender was switched off with 12 s of the show. The origin restarted, its card said that nobody owed anything, and `close` exited with 0.

**Cause.** A missing list of debts was taken for an empty one. The fifth release writes none, and a full disk takes none.

**Fix.** After a full disk, the [keepers give the list back](lost-disk-forgets-debts.md). The origin now also writes an empty list. If there is none, each telescope that has a sender's chunk in the catalogue owes until one of its senders is heard.

**Test.** TestASenderFromBeforeTheUpgradeKeepsTheArchiveOpenUntilItIsHeard.

**Cost.** After the upgrade each such sender must run once more, or be given up. Nothing is left of one that had no second archived, or of a station.
