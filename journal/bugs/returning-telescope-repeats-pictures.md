# A telescope that soon came back on air repeated its pictures

**Found by** a seeded outside test of faults at the sources.

**How it showed.** The operator cut from east to west, and west died before east's next keyframe. Viewers played east's pictures 0 to 182, then west's, and then east's again from 180. The export of that show failed.

**Cause.** A telescope that stands in starts from its last keyframe, so that viewers need not wait. Nothing checked whether that keyframe had been on air already.

**Fix.** An input keeps for this only pictures that have not been on air.

**Test.** TestATelescopeThatSoonReturnsRepeatsNoPicture.

**Cost.** In that case viewers wait for the telescope's next keyframe, unless a third one can stand in. In the run above that was 1.5 s.
