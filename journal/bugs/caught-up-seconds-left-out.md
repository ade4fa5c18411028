# The replay left out seconds that viewers had played after a stall

**Found by** an outside check of the clients' record.

**How it showed.** In a split, the line from the backup to most of the audience stalled for 3.5 s. They then played every second, but `export` left out two and exited with 0.

**Cause.** An origin marks a chunk as unseen if it has heard no viewer for 1.5 s. Viewers can fetch it for 6.5 s.

**Fix.** Readers take an unseen chunk for seen if its run had viewers before, and had them again within 7.5 s. That also mends earlier archives.

**Other options.** A longer wait at the origin would put 5 s that nobody saw into the replay whenever an origin is cut off.

**Test.** Two cases of TestTheShowIsWhatWasOnAir

**Cost.** If those viewers did not catch up, the replay has a few seconds that nobody saw, in a `fork`.
