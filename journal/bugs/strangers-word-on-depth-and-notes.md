# A stranger's word on depth and on notes was trusted

**Found by** a review of the code.

**How it showed.** It was not seen in a run. An entry peer could put its own permits first in another's pool. A source of notes could draw 2 kB from a queued viewer with each 31 bytes.

**Cause.** A borrowed batch was sorted by the depth that it claimed. Every answer that announced new notes began a fetch.

**Fix.** A borrowed batch goes in the middle of the pool, and pushes none out. A source is asked five times at most before it has given a signed slice.

**Tests.** TestABorrowedBatchGainsNothingByTheDepthThatItClaims and TestALiarCannotMakeTheQueueFetchNotesWithoutEnd.

**Cost.** An honest batch from high in the tree is no longer preferred.
