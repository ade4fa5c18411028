# The replay ignored "Save data" if a peer had only the full picture

**Found by** an outside test of the pages. A phone took 795 kbps where 174 would do, and said "Changing to the small picture" all the while.

**Cause.** A replay asked peers only for "rather the small picture", since an archive may have none. It took any peer's second before it asked the keepers.

**Fix.** It asks peers for the small picture alone. The keepers already give the full one where the archive has no other.

**Cost.** In an archive with no small picture, those who save data get the replay only from keepers.

**Test.** TestAReplayThatSavesDataTakesNoFullPictureFromAPeer.
