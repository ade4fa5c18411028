# A cut away from a long exposure lost its commentary

**Found by** an outside test of encoders. A cut 16 s into an exposure lost those 16 s of sound, with no count or warning.

**Cause.** Sound waits for its input's next picture, and that was in reserve by then.

**Fix.** A cut notes how long after the old input's last picture the new one begins. The old session then keeps that much of its sound as a file, and none after it. The origin archives it without asking which telescope was chosen, since a cut is dated by the press and happens at the next keyframe.
The switcher cannot take the sound itself, because it holds the new input's lock.

**Test.** TestTheSoundThatWasOnAirIsKeptAtACutAndNoOther

**Still open.** Behind `umbra send` that sound is part of a second whose picture was not on air, so it stays in the sender's `not-wanted/`. Wanting that second would publish sound from after the cut.
