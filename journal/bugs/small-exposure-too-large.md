# Long exposures never reached viewers of the thinned picture

**Found by** an outside test of gateways and players.

**How it showed.** With 24 s of sound in it, a small chunk took 9 s to send, and viewers wait 8 s.

**Cause.** The budget grew with the chunk's length, though a chunk is sent all at once.

**Fix.** No chunk may have more than 6 s of the rate. The sound gives way to the picture.

**Test.** TestALongExposureWithMuchSoundCanBeSentInTime

**Cost.** Such a thinned picture has no sound.

**Afterwards.** A tester of the fix found that 6 s was too tight: at low rates ffmpeg's own chunks were refused. The bound is now 9 s of the rate, which takes 6 s to send, and an encoded chunk also drops its sound before its picture.
