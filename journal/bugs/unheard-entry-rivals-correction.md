# One freeze left a confirmed correction with "order unknown"

An outside check of recorded load runs found it. The first origin signed a file's entry and froze before it answered. The station added the file
at the backup, and then a correction. When the first origin woke, its entry spread, and `get` exited with 1.

Nobody but the frozen origin knew of that entry, so the correction could not say that it followed it.

A station now asks for its entry's place in the order before anything is signed, and all its later entries follow that place.
An origin that has learnt of a later entry meanwhile signs nothing at the old place. It also checks just before signing that it still acts, and that the station is not revoked.

Taking equal bytes for one add was considered and not built: it would hide a real return to an earlier version.

TestAnEntryThatItsStationNeverHeardOfIsOlderThanItsCorrection shows the rule. Each registration costs one more round trip.
A station that is restarted between the two tries has forgotten the place, and the order is then still unknown.
