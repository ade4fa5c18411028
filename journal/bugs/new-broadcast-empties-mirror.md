# An origin that started without its drive emptied a mirror

**Found by** an outside test of the archive.

**How it showed.** The origin began a new broadcast on the same ports, and `rclone sync` deleted every file.

**Cause.** The mirror's address named no broadcast, and the new one's empty list was current.

**Fix.** No other broadcast answers at the new address `/archive/of/ID/`, which the Archive page links to and the manual gives for unattended syncs. The old address refuses rclone a list with no files, and names the new one.

**Other options and wrong turns.** Refusing every sync at the old address would have stopped all working mirrors. rclone says nothing of what its mirror holds, so the peer cannot tell which broadcast it means.

**Test.** TestAMirrorIsListedFilesOnlyAtTheAddressOfTheirBroadcast

**Cost.** A sync that keeps the old address still follows another broadcast once that has a file.
