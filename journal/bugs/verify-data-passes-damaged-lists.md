# `verify --data` passed a damaged roster

**Found by** an outside test of the operator's tools.

**How it showed.** A flipped bit past the header of `roster` or `checkpoints` gave exit code 0, in 8 of 8 places. Peers supply both files again, so nothing was lost.

**Cause.** The check had no broadcast key, so it looked only at the files' form.

**Fix.** It takes the key from `archive/broadcast`, and checks each signature. The few unsigned bytes of the roster are times, which only affect how long a keeper is thought to have been silent.
A catalogue log that was cut at an entry's end still passes, since that is what a keeper has that is behind.

**Test.** TestAFlippedBitInASignedPartOfAKeepersListsIsReported.

**Cost.** One signature check for each keeper in the roster.
