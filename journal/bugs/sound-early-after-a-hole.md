# After a short hole, the sound ran ahead of the picture for up to 2 s

**Found by** the developers, when they wrote the sound's clock.

**How it showed.** If an encoder left out under 0.5 s of sound, the frames after it were played straight after those before it. They were early by the length of the hole for 1 to 2 s, and the silence came then.

**Cause.** Frames are timed by counting them, because some encoders stamp them in bursts. The count gave way only when all the stamps of one second were off to the same side.

**Fix.** The stamps after a hole are all late by the same time, while those of a burst get less late with each frame. Three stamps that agree to 1.5 ms now move the clock at once.

**Other options and wrong turns.** Trusting the first late stamp would need no wait, but a stall in an encoder that stamps on arrival looks the same, and its sound would be cut when the burst caught up.

**Test.** TestSoundAfterAShortHoleIsSoonInItsPlace failed with 1.0 s of early sound. TestSoundThatIsStampedLateAfterAStallStaysInItsPlace guards the bursts.

**Cost.** None was seen. The frames before the third stamp are still early: two in RTMP, and two packets' worth in MPEG-TS.
