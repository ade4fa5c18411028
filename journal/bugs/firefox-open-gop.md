# Firefox showed no picture of a stream with open GOPs

An outside test of the clients found it on both pages, with x264's B-pyramid. Each new decoder failed with "Invalid data".

**Cause.** Only the first of the grey pictures before a recovery point had their parameter set. A B-pyramid needs several, and Firefox
evidently starts at a later one. This was inferred, not traced in Firefox: streams that need one grey picture played.

**Fix.** Every grey picture has the set. Firefox then showed 20 different pictures in 20 s on both pages.

**Test.** TestADecoderCanStartAtAnyGreyPicture. **Cost.** A few bytes for each grey picture.
