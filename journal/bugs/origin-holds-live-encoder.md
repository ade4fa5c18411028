# The origin held a live encoder back for good

**Found by** an outside test of encoders.

**How it showed.** An encoder whose clock jumped 15 s after its first picture stayed 13.7 s late, and viewers said that they were live. With stamps that stepped back by 27 ms now and then, the lag grew without bound.

**Cause.** Any first step of up to 25 s was taken for an exposure. The pace ignored a step back, and so counted that time twice.

**Fix.** A first step is an exposure only if the header, the sound or the wall clock bears it out. A second long step shows a slow camera all the same. Small steps back count in the pace.

**Test.** TestALiveEncoderIsNotHeldBack and TestASilentFileOfExposuresThatItsHeaderDoesNotStateIsPaced

**Cost.** A silent file of long exposures, whose header states another frame rate, loses the length of its first exposure.
