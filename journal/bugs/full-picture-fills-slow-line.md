# The full picture filled a slow line, and left no room for the small one

**Found by** an outside test of the tree, and one in a browser.

**How it showed.** A phone whose line fell to 500 kbps stood still for minutes. Over TCP, such a line had no picture for most of a minute.

**Cause.** A viewer gave the full picture up only after a second sender had failed too, or if the small picture's datagrams were spaced out. Below the origin there is no second sender, a browser gets datagrams in bunches, and over TCP no queue counted. TCP's buffers also held 10 s of the full picture.

**Fix.** A viewer gives the full picture up when that is choked and the small one suffers too. It tries again only once the small one has caught up. A queue in TCP counts whenever there is a small picture, and what waits for a connection for over a second or two is dropped.

**Cost.** A far viewer on TCP may play the small picture for a while, where it used to fall behind until it had a nearer parent.

**What did not work.** Counting the queue alone left 16 to 39 dark seconds a minute on the real programs, because of the buffers. With those bounded, 23 were left: the small node took TCP's bursts for a wide line, blamed its parent, and moved every 2 s. It no longer does.

**Test.** TestTheFullPictureGivesWayOnALineThatItFills, TestASlowLineOverTCPKeepsTheSmallPicture and TestASlowConnectionDropsWholeDatagramsInsteadOfDelayingThem.
In TestAPhoneWhoseLineSlowsDownPlaysTheSmallPicture, Chromium has a steady small picture after 4 to 10 s, and after 26 to 36 s at 19e39266. That time is judged only with `UMBRA_LARGE_TESTS`.
