# VLC stopped at the first hole in a replay

**Found by** an outside test of players.

**How it showed.** The holders of some seconds were down. The playlist left those out, and VLC got no further.

**Cause.** Only the playlist knew of the hole. The segment after it was made as a continuation, without the box by which VLC notices a break, and the one before it had no padding in its sound.

**Fix.** The address of a segment says whether a stretch begins or ends with it.

**Test.** TestTheSegmentsBesideAHoleAreMadeForIt

**Cost.** None.
