# HLS never listed the pictures of long exposures

**Found by** an outside test of players and gateways.

**How it showed.** With a picture every 20 s, the playlist had only sound.

**Cause.** A long chunk is split into ten files that come at once, the picture is in the first, and the last six were listed.

**Fix.** The playlist begins at the start of a chunk. Long chunks that came within 6 s of the newest stay listed, and files are kept longer to match.

**Other options and wrong turns.** Whole chunks alone still lost the first picture, because a camera's first two chunks come together. Keeping just the chunk before the playlist broke RFC 8216's rule for how long a segment stays.

**Test.** TestEveryPartOfALongExposureIsListed

**Cost.** The playlist is longer with such a camera.
