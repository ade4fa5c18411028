# A restarted origin took the show back before it was in step

**Found by** an outside test of the encoders and players.

**How it showed.** With keyframes 1.5 s apart, four of five hand-backs lost 1.5 to 3 s of pictures, for viewers and for the archive. Both origins had had them.

**Cause.** The hand-back came after 10 s with a source, and the [first anchor](origins-cut-out-of-phase.md) after 11 s on average. Out of step, a takeover goes on at a keyframe.

**Fix.** Each chunk says whether its origin still cuts by a rhythm of its own. While that is so, and for 10 s after, a hand-back waits until the two are in step. It gives up after 2 minutes, since a still picture may have no anchor.

**Not chosen.** Waiting whenever the two are out of step would hold up every hand-back between two separate encoders.

**Cost.** With such keyframes the hand-back comes some seconds later. With two separate encoders it comes one keyframe later.

**Tests.** TestAHandBackWaitsUntilTheOriginsCutAlike and TestChunksSayWhenTheirRhythmIsShared.
