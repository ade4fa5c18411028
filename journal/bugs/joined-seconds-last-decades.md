# The manual's recipe made a film of 57 years

**Found by** an outside trial of a club's whole event, with a sender's folder of seconds that were not wanted.

**Cause.** Their timestamps count from 1970, and `cat` keeps them.

**Fix.** The recipe passes them through ffmpeg, which begins the film at zero.

**Test.** TestTheManualJoinsUnwantedSecondsIntoAFilmOfTheirLength runs the command that the page gives.
