# A search for a parent could lock itself out

**Found by** a review that traced the simulator's failing schedules.

**How it showed.** Viewers lost seconds beside free places, which joiners then got.

**Cause.** A connection that waited for its turn was forgotten by the other end. The only usable relay was shunned for 20 s. A viewer that had rested twice, or a head that fed viewers but had not played, asked as a joiner. After a takeover, joiners kept trying places for which they had no permits.

**Fix.** Waiting connections get a pulse. A viewer in need with nobody else to ask shuns a relay for 3 s only. Whoever has played, or feeds a screen, asks as a viewer. A takeover names no places to a joiner.

**Test.** TestAConnectionThatWaitsForItsTurnStaysOpen, TestATakeoverGivesAJoinerNoPlacesWithoutPermits, TestAViewerKeepsItsClaimThroughEveryRest and the transcript `rescue-tries-the-only-place`.
