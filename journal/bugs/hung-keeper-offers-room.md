# A keeper whose drive hung went on offering room, and held its callers up

**Found by** an outside test of the operator's tools.

**How it showed.** With one of three keepers' drives frozen, `add` waited while the console said "safe", with three hosts and no warning.
With five keepers each small `add` took 80 s. A keeper whose reads hung delayed `verify` and `publish` by 60 to 195 s.

**Cause.** The watch on the drive only raised a warning on the keeper's own page. The keeper stopped offering room only after a write had
failed, and one that hangs never does. Each caller waited out its own timeout, which is two minutes for the reading of a shelf.

**Fix.** The watch tells reads that hang from writes that hang, and gives a context for each. While either hangs, the keeper offers no room and fails
the calls that write. While reads hang, it also fails the checks of its copies, among them the origin's roll call. Calls in hand are broken off.

**Other options.** Failing every call is simpler, but a frozen drive can still be read, and one file that hangs need not hide a last copy of another.
So fetches and lists are still tried. A timeout on each operation would need a goroutine and a buffer of its own for every read.

**Tests.** TestAKeeperWhoseWritesHangOffersNoRoomAndStillHolds and TestNobodyWaitsForAKeeperWhoseReadsHang

**Cost.** A drive that is so slow that one operation takes over 9 s has its uploads broken off, and they are resumed or go elsewhere.
The 9 s used to be three ticks. They are now fixed, or a busy machine would break off uploads in tests that have a short tick.
