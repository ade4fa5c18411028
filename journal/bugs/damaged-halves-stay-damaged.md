# Three damaged halves did not mend each other

**Found by** an outside test of the operator's tools, as a lead.

**How it showed.** Each of a shelf's three halves had one damaged piece, and its whole copies were off. `get` worked at first, but the shelf was not
rebuilt, and no keeper warned.

**Cause.** A keeper stops claiming a shelf that it finds damaged. The sound pieces of a whole copy can still be found through its entry, but no entry names a half.
So once two keepers had found their damage, the shelf could be neither fetched nor mended, though every piece could still be worked out.
A half whose label was damaged was passed over too, though each label holds the same manifest.

**Fix.** A keeper claims a damaged half under a second name, which only fetchers look up. They use it for want of a sound half of that kind, and need only one label.
A keeper warns for as long as it holds something damaged.

**Other options and wrong turns.** Keeping the usual claim would count the half as cover, and asking every keeper does not scale.
The warning first waited for a failed try to mend, but a keeper that has met nobody since its start makes none.

**Test.** TestHalvesThatAreAllDamagedMendEachOther

**Cost.** Looking up a large shelf's halves names seven hashes instead of four.
