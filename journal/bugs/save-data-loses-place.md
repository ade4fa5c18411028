# "Save data" gave a viewer's place to joiners

**Found by** an outside test of the tree.

**How it showed.** The viewer had no picture for 55 of 60 s, while six joiners got its slot.

**Cause.** Its small node asked as a joiner.

**Fix.** A viewer that has played either picture is in need in the small tree. While a relay keeps refusing such viewers, it gives no free upload to joiners of the full picture.

**What did not work.** The first half alone satisfied the real programs. In the test, a waiter then moved up into the freed slot, and the viewer still went dark.

**Test.** TestAViewerThatStartsToSaveDataComesBeforeJoiners.
