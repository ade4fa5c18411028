# Two false halves stood in for a copy

**Found by** the threat model.

**How it showed.** Two keepers claimed halves with wrong bytes. The shelf stayed at four copies, beside a keeper with room.

**Cause.** Keepers checked each other's whole copies, and took halves on trust.

**Fix.** With each check of a copy, a holder also cuts one random piece of one claimed half. It compares that with the half's manifest, and has the keeper prove a piece. One that fails no longer counts.

**Test.** TestFalseHalvesStandInForNoCopy

**Cost.** Two more small calls in a tick, and up to four pieces read, for a shelf that has halves. As with whole copies, a liar that fetches the answer from others passes.
