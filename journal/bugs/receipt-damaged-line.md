# A damaged line of a receipt was passed over in silence

**Found by** an outside test of the archive.

**How it showed.** With a torn line, `verify` passed a corrupt file and `get` left it out, both with exit code 0. One flipped bit in an entry refused the whole receipt.

**Cause.** Every unreadable line was taken for one that a crash had cut short, and the signatures were checked all or nothing.

**Fix.** Each line is verified by itself. The others are used, and the list ends as one that may be short, with the line's number. A torn line is excused only if its list of items is whole, and later lines have them all.

**Other options and wrong turns.** Cutting a torn last line off when `add` opens the receipt would hide the loss if other files are added next, and could destroy a line that a second `add` is writing.

**Test.** TestADamagedLineOfAReceiptCostsOnlyItsItemsAndIsNamed flips a bit at, and cuts at, every byte of every line.

**Cost.** After a crash that tore a line's list of items, the user must delete that line.
