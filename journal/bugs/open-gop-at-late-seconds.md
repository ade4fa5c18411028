# With open GOPs, an export dropped frames where late and live seconds met

**Found by** an outside test of senders.

**How it showed.** Two frames were missing at each such place, with no gap reported.

**Cause.** The splicer took each change of runs for a gap, and dropped the frames that lead up to the keyframe.

**Fix.** The chain tells `export` which chunks continue the one before, and those keep their leading frames. After a real gap, `export` names the frames that it drops.

**Test.** TestAnExportKeepsTheLeadingPicturesOfAnotherRunThatContinuesIt

**Cost.** While the archive has only the start of a sender's second, the next second's leading frames are smeared, as they are in the replay.
