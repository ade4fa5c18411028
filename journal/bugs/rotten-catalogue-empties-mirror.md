# One flipped bit at a keeper emptied half of a mirror

**Found by** an outside test of the archive.

**How it showed.** `rclone sync` from that keeper's page deleted up to 41 of 81 files, and exited with 0.

**Cause.** A peer checked its catalogue for lost entries when it made a view, and kept the view for some seconds. One request then found the damage, which shortened the catalogue under the others.

**Fix.** Each page of a peer's own view is asked for as of the entries that the view was made from, as a keeper's pages already were. A shorter catalogue fails that, and the view turns to other keepers.

**Other options and wrong turns.** Checking for lost entries after each page would miss damage that was found and mended meanwhile.

**Test.** TestAViewGivesNoLessOnceDamageHasShortenedItsCatalogue

**Cost.** A list that is not current can lag a keeper's own catalogue by the view's life, which is 2 s.
