# `verify --dir` failed a right mirror of wget

**Found by** an outside test of the clients. It was a regression of the marks for case.

**How it showed.** `m31%20a.fits` and `M31%20a.fits` were mirrored with wget, and `verify --dir` found neither.

**Cause.** The mirror marks a name for its case and then for wget. `verify` did it in the other order, so the marks differed.

**Fix.** One function tries each of a mirror's spellings for each part of a path.

**Test.** TestAMirrorOfWgetPassesWithNamesThatHaveBothMarks, which failed without the fix.

**Cost.** None.
