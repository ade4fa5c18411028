# add published a station's key inside a plain image of a card

**Found by** an outside test of umbra's assumptions about formats. `card.img` and `card.img.gz` were added with exit 0.

**Cause.** Images were known by some names and by their first bytes. A copy by `dd` begins with a boot sector or with zeros.

**Fix.** An image is known by its partition table or its file system, in any layer of packing, and then counts as unsearched.
The name `.img` is not used, since frames have it too. The two-byte marks of a boot record and of ext4 count only with plausible fields beside them, or one frame in 65,536 would fail.

**Tests.** TestAPlainImageOfADiskCountsAsUnsearched, and TestAFrameThatHasADisksShortMarksByChanceIsNoImage.

**Cost.** 48 KiB more are read of a file whose first 16 KiB are zeros.
