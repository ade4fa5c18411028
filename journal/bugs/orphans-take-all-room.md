# A failed server's quickest orphans took all the upload, and left the others dark

**Found by** an outside test of the tree.

**How it showed.** Seven of 14 viewers had no picture, though the origin could carry the small one for all.

**Cause.** Nothing ever made a child of the full picture give way to one of the small picture.

**Fix.** A relay that has been refusing small viewers in need for a second, in a full tree, presses the asker's own full place, or that of a leaf which it has just taken in as an orphan. With 80 phones, on eight seeds, admitted viewers had 22 dark seconds in place of 2,608. The simulator's rule on sending a child away now counts an orphan that the other picture has just taken.

**Cost.** Those runs lost 3,926 full seconds in place of 3,491.

**What did not work.** Pressing only as many at once as may move left 1,828 dark seconds, because loans took 20 s to unwind. Without the asker's own place, 718 were left: leaves that had lent their time found no small slot. Letting any leaf give way was not tried, since a standing shortage would then move everybody down for joiners.

**Test.** TestAServersOrphansLeaveRoomForTheSmallPicture.
