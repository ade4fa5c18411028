# After a pause in the pictures, VLC froze for good on HLS

**Found by** an outside test of the players.

**How it showed.** The encoder dropped 5 s of pictures while its sound went on. VLC showed a moment more, and then nothing: on a viewer, on a gateway and in the replay.

**Cause.** The last picture before the pause had gone out with its usual length, so the next segment began 5 s after it ended. VLC's log had every later picture late by a constant time, which fits a demuxer that adds up lengths and ignores where a fragment says that it begins.

**Fix.** For VLC, the first picture after a hole is decoded that much sooner and shown at the same time, so the lengths add up. A gateway gives that segment `Vary: User-Agent`, and forbids caches to keep VLC's bytes.

**Other options and wrong turns.** A discontinuity would have to wait for a keyframe, and would disturb every other player. A browser takes a long first picture to overlap those after it, so the others keep the true times.

**Test.** TestVLCIsGivenNoHoleWhereTheEncoderDroppedPictures.

**Cost.** Behind a cache that ignores `Vary`, VLC may still get the plain segment. Holes of under a quarter of a second are left.
