# A telescope in reserve filled only part of a hole

**Found by** an outside test of sending from the field.

**How it showed.** After an origin's crash, the show kept a hole of 3.8 s for which a sender had pictures.

**Cause.** Any chunk within two slots of 2 s counted as a picture.

**Fix.** A chunk counts for 1.25 s, or up to the chunk that continues it. A second is wanted unless the show had a picture at both of its ends. The hole was then 0.1 s.

**Other options and wrong turns.** The first fix took a chunk that was still on its way for a hole. A second outside test found up to all of a reserve's seconds archived, with no fault. The answer now waits until a later chunk is whole, or for 30 s.

**Test.** TestTheShowHasAPictureOnlyWhileAChunkLasts.

**Cost.** The part of a hole before the reserve's next keyframe is archived, but cannot be played without seconds that stay in `not-wanted/`.
