# An export lacked the first seconds that were asked for

**Found by** an outside test of the clients.

**How it showed.** With keyframes 8 s apart, `--from` lost 7 of 11 s, and exited with 0.

**Cause.** The span began between two keyframes, so those seconds could not be decoded.

**Fix.** The file begins at the keyframe that they depend on.

**Test.** TestAPartBeginsAtTheKeyframeThatItsFirstSecondNeeds

**Cost.** The file can begin up to one keyframe interval early.
