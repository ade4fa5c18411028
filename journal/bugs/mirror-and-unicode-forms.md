# A mirror kept only one of two names that differed in their Unicode form

**Found by** an outside test of the archive.

**How it showed.** A frame was added from Linux and corrected from a Mac's copy. rclone and wget had only the older bytes, and exited with 0.

**Cause.** The index joins such folders, and rclone joins such files, but the names in a mirror were chosen as if both told them apart.

**Fix.** A mirror marks both names with their hashes, and `verify --dir` knows that. The command for an edition, whose names are fixed, has `--no-unicode-normalization`.

**Other options and wrong turns.** Giving the newer one the plain name would not make a tool fetch it, since it may have the same size and date.

**Test.** TestAMirrorHasBothOfTwoNamesThatDifferOnlyInTheirUnicodeForm

**Cost.** Such files have other names in a mirror than `get` gives them on Linux.
