# VLC stopped at the first hole in a replay

**Found by** an outside test of players.

**How it showed.** The holders of some seconds were down. The playlist left those out, and VLC got no further.

**Cause.** Only the playlist knew of the hole. The segment after it was made as a continuation, without the box by which VLC notices a break, and the one before it had no padding in its sound.

**Fix.** The segments beside a hole have `.first` or `.last` in their names. A first attempt put that in a query on every stretch, and a client that goes by the suffix `.m4s` missed those segments.

**Test.** TestTheSegmentsBesideAHoleAreMadeForIt

**Cost.** None.
