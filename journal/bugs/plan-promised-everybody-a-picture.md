# `umbra plan` gave advice that did not hold

**Found by** an outside test of the operator's tools.

**How it showed.** With `--small 500kbps` it said that 93 servers give "everybody" a picture, though 1,000 then had none. It also advised a stream of 0.4 Mbps, which that `--small` forbids.

**Cause.** The count of servers left out lines that are too slow, and the sentence did not. The search for a rate did not know of `--small`.

**Fix.** The sentence names those people, and the search stops above the small picture's rate.

**Test.** TestAdviceBesideALargeSmallPictureCanBeFollowed

**Cost.** Beside the default small picture, the lowest rate that it advises is 0.4 Mbps, and no longer 0.3.
