# Halves kept a file on one whole copy, and its holder from retiring

**Found by** an outside test of the archive.

**How it showed.** Three keepers had a half each, and room for the whole. With two holders gone, the file stayed on one. A holder that retired said that nobody had room.

**Cause.** A host with a half was given nothing more of that shelf.

**Fix.** It gets a whole copy if there would otherwise be fewer than three.

**Considered.** Giving them all five copies would undo what halves are for, since steady keepers' room is scarce.

**Test.** TestKeepersOfHalvesTakeWholeCopiesForAQuorum and TestAKeeperRetiresAmongKeepersOfHalves.

**Cost.** That keeper keeps its half too.
