# A long exposure brought sound from the time off air into the show

**Found by** an outside test of [the fix at an end](last-second-before-an-end.md).

**How it showed.** With exposures of 12 s, the first picture after a reopening gave viewers and the archive 9.7 s of talk from off air. An end lost as much sound from on air, and `chunks_lost` stayed 0.

**Cause.** Sound travels with the next picture, and a chunk was judged from its picture's date on.

**Fix.** A chunk says how far back its sound reaches. If that is a second or more, all of that time must have been on air. Otherwise the chunk is left out, and its seconds that were on air count as lost.

**Not chosen.** Cutting the sound at the reopening would keep the picture. But each telescope's chunks are made before the origin knows their true dates, and a backup holds them in its buffer as they are.

**Test.** TestTheSoundOfALongExposureIsKeptOnlyIfItWasAllOnAir

**Cost.** With a slow camera that has sound, the picture returns one exposure later after a reopening. Up to an exposure of sound is lost at each end and each reopening, and the console warns of it as of any loss.
