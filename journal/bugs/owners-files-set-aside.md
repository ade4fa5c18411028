# The next broadcast moved the owner's photos off the archive's drive

**Found by** an outside test of keepers.

**How it showed.** `archive` was a link to a drive with the owner's files. A start with the next broadcast's link moved all of them to the home disk, without their dates and modes.

**Cause.** `Contents` named everything in `archive/`.

**Fix.** It names only what is in the table in `internal/archive/own_files.go`, also inside folders such as `incoming/` that the owner may have had first. A reading of every call that deletes or moves found three more of the kind: the seal deleted any file in `seal/`, the spool deleted any `.new` file in `spool/`, and `service install` changed the owner of all of `archive/`.

**Test.** TestAKeeperLeavesItsOwnersFilesAlone. Every test of the archive's swarm also fails now if a peer has written a file that the table lacks.

**Cost.** None.
