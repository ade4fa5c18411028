# The replay of long exposures was short and silent

**Found by** an outside test of players.

**How it showed.** With a picture every 4 s, the replay listed a quarter of the show's length, and lost its sound.

**Cause.** Any step of over 1.5 s between chunks was taken for a break, because the first release did not record breaks.

**Fix.** From the first recorded break of a show onwards, only a recorded break, a missing chunk or a step of over 26 s is one.

**Test.** TestAReplayOfLongExposuresIsUnbrokenAndAsLongAsTheShow

**Cost.** Releases that dated chunks by their arrival show an encoder's stall as one segment that is listed as too long.
