# A file, or a slow camera, was taken for a queue

**Found by** outside tests of encoders and players. A recording whose picture began 0.7 s after its sound was dated back into a break, and lost 18 of its 21 s. A camera with exposures of 20 s began 3 s late, and HLS left out an exposure.

**Cause.** Only the first picture's stamp was asked whether the encoder had run before. And a first picture is whole only when the second begins, so the two seemed to come together.

**Fix.** The first sound's stamp counts too. A first picture after which the encoder rested has the time of its own bytes.

**Tests.** TestAFileWhosePictureBeginsAfterItsSoundIsPlayedOut and TestALiveCameraWithLongExposuresHasNoQueue.

**Left.** A file with no sound whose stamps begin late still looks like a queue that broke off. Within a minute of a reopening it is now set aside, and not dropped.
