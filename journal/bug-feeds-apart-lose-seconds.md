# With feeds over 1.5 s apart, a takeover lost seconds

**Found by** two outside tests, one of which gave the first origin an SRT latency of 2.4 s.

**How it showed.** A takeover or a hand-over dropped 2 to 3 s for viewers and from the replay, while the Backup card said ready.

**Cause.** Each origin dated chunks by its own feed. Viewers and the replay took the earlier feed's next chunks for repeats.

**Fix.** Beacons give the print and date of each origin's newest chunk. The origin with the later feed dates its chunks back by the difference, which is also their true age.
A takeover goes back further by as much. The replay goes by content.

**Test.** TestTheOriginWithTheLaterFeedDatesItsChunksAsTheOtherDoes, TestTheOriginWithTheEarlierFeedShowsAllThatViewersLack, TestTheShowIsWhatWasOnAir.

**Cost.** Viewers of the later feed report that much more lag.
