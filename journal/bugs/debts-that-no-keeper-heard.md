# After a lost disk, `close` forgot a sender of which no keeper had heard

**Found by** an outside test of the archive.

**How it showed.** A sender came and went while the keepers were off, and the origin then lost its disk. `close` exited with 0 while that sender held 26 s.

**Cause.** The last checkpoint's list of debts was taken as whole, though the run may have gone on after it.

**Fix.** If the keepers bring a checkpoint that the disk lacks, and no peer has been on ever since the last one, the origin adds a debt that stands for whoever it has forgotten. Only `--give-up` settles it, or such a peer.

**Tests.** TestASenderOfWhichNoKeeperHasHeardKeepsTheArchiveOpenAfterALostDisk. [A later fix](lost-disk-trusts-silent-keepers.md) closes what this one left.

**Cost.** After such a restore the Archive card says "owed", and closing counts one loss of unknown size, even if there was no sender.

**What stays.** Keepers that were on but cut off say the same as keepers that saw the origin fail. Refusing there would make every lost disk end in `--give-up`, so that the flag would no longer mean anything. A backup's empty disk is not doubted, since it is usually its first. Admitting a sender only once a keeper knows of it was weighed too: the sender records all the same, so the seconds would be just as forgotten.
