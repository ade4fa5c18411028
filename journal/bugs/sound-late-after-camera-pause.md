# After a long pause of the picture, the sound stayed late for good

**Found by** an outside test of encoders.

**How it showed.** The picture stopped for 28 s while the sound went on. From then on the sound was 28 s late, live and in the archive.

**Cause.** A pause of over 25 s is cut out of the timeline, but its sound still waited. It was taken for sound with a clock of its own and moved to the new picture, so all later sound queued behind it.

**Fix.** Wherever the timeline starts again, waiting sound from before that picture is dropped, with a warning. If the two clocks cannot be compared, only the newest 0.3 s is kept.

**Test.** TestSoundIsInStepAfterThePictureHasStoppedForLong

**Cost.** The sound of such a pause is neither played nor archived.
