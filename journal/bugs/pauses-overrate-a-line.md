# Pauses made a relay overrate its line for good

**Found by** an outside test of the tree at its limits.

**How it showed.** After a spell of short pauses, relays believed 4.2 Mbps of a line of 3, and up to 15.5 of 10. They took children that the line could not feed.

**Cause.** A test for headroom sends a burst, and then a last probe to each neighbour. The least delay of those bounds the uplink's queue, if they did leave last.
After a pause the rest of the burst goes to the socket at once, and the socket sends it neighbour by neighbour. One last probe then overtook up to 50 ms of the burst, and reported 14 ms where the others had 58 and 101.

**Fix.** Probes that a pause has put off until the last ones count as not delivered. A receiver also times probes, and a path's least delay, by when the datagrams came, however long it took to read them.

**Tests.** TestAProbeThatOvertakesTheBurstProvesNothingOfIt, TestPausesDoNotShortenTheQueueThatAProbeShows and TestPausesDoNotChangeTheRateThatARoundShows

**Cost.** A relay that is paused during its test finds less headroom, or none.

**Wrong guesses.** The first guess was a least delay that had been taken during a pause. That is a real error and is mended, but the outside test still failed 3 times of 3. The neighbours' logs then showed the probes arriving in the wrong order.
The next fix looked only at the burst's final turn, and 2 of 11 runs still failed: a pause can end between the last probes. The unit test now tries a pause at every millisecond.
