# Chromium squeezed a picture whose pixels are not square

**Found by** an outside test with unusual video.

**How it showed.** A source of 16:9 was shown at 4:3.

**Cause.** The settings that umbra writes had only the coded size.

**Fix.** They state the shape of the pixels. With square pixels their bytes are as before.

**Test.** TestTheSettingsStateTheShapeOfWidePixels

**Cost.** None.
