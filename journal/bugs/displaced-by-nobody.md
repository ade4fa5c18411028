# Late seconds were left out though nothing had stood in for them

**Found by** an outside test of senders.

**How it showed.** A sender brought its last 15 s late. The show was later reopened between two keyframes, and `export` then called all 15 s displaced.

**Cause.** A late second gave way to any following chunk that had no keyframe, however far away that was.

**Fix.** That rule is deleted. Only dates displace a second, and [the decoding order](fork-between-keyframes.md) keeps the next chunk with its keyframe.

**Test.** TestALaterChunkWithNoKeyframeDisplacesNothing

**Cost.** None.
