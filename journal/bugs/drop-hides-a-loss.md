# A loss within 30 s of a drop was not counted

**Found by** a review of [the earlier fix](dropped-seconds-counted-as-lost.md), which named it as its cost.

**How it showed.** Three chunks were dropped for the rate, and a power cut then took four that a viewer had played. `chunks_lost` stayed 0.

**Cause.** The origin recorded only when it had last dropped a chunk, and so made no use of a viewer's slice from the next 30 s.

**Fix.** `broadcast.json` has the numbers of the dropped chunks, as `dropped_chunks`, and the count passes over exactly those. `dropped_at` and the 30 s are gone.

**Not chosen.** A mark in the spool for each. The count of drops is in `broadcast.json`, and a power cut may keep one file without the other, which would count a second twice or not at all. In one file, each counts once: as dropped if the write was made, and otherwise as lost.

**Test.** TestSecondsThatAPowerCutTookJustAfterADropAreCounted

**Cost.** A small write at each drop, as before, and up to 64 pairs of numbers in the record. If the spool took nothing through more stretches of drops than that, the oldest count as lost too.
