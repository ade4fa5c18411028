# Channels of opposite signs silenced the small picture

**Found by** an outside test with unusual video.

**How it showed.** Its sound was at -90 dB, and the full picture's at -17 dB.

**Cause.** The two channels were added.

**Fix.** They are mixed 7 to 3.

**Other options and wrong turns.** Keeping stereo would halve the bits of each channel for every source. The same filter let HE-AAC of one channel come out with two under a label of one, so it now mixes that down.

**Test.** TestSoundIsHeardWhicheverWayTheMicrophoneIsWired and TestSoundThatIsDeclaredMonoHasOneChannel

**Cost.** Such sound is 8 dB quieter, and sound on the right alone 4 dB quieter than it was.
