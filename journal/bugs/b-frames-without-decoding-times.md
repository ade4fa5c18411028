# B-frames with no decoding times were shown at wrong times

**Found by** an outside test of unusual video.

**How it showed.** MPEG-TS had B-frames and only times of showing. The page showed about 150 of 415 frames, and 266 of 420 exported frames had a wrong time.

**Cause.** Each time of showing was taken for the time of decoding too. A step back then passed for a rounding fault, and the picture was moved.

**Fix.** Once a picture's header says that it is shown before the last, the times of decoding are the times of showing in their order, as many pictures late as the B-frames need.
The page now showed 402 of 403 frames, and none in the export had a wrong time.

**Other options.** The depth could be read from the stream's settings. But those give only a bound, and a slow camera without B-frames would be delayed by whole exposures.

**Test.** TestBFramesWithoutDecodingTimesKeepTheirTimesOfShowing

**Cost.** A connection's first few B-frames are marked as decoded after they are shown, so a player may drop those.
