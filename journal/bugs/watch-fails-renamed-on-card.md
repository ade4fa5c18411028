# `add --watch` called renamed frames on an exFAT card failed

**Found by** an outside test of cards in the field.

**How it showed.** The folder of five waiting frames was renamed. All were archived, yet all were reported as failed.

**Cause.** A rename was seen only by the inode, and cards have none.

**Fix.** A file with the same size, time and sampled bytes is the same file.

**Test.** TestARenamedFrameIsKnownOnACardThatHasNoInodes

**Cost.** None.
