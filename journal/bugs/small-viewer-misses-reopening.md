# Viewers of the small picture said "ended" through the next show

**Found by** an outside test of the tree.

**How it showed.** The origin came back with `--small off` and reopened. Those who waited or saved data played nothing.

**Cause.** A viewer asked for news only if its small node had no parent, and never while it was on the waitlist.

**Fix.** Any viewer that asks for no place, and gets slices of neither picture, asks the origin for news.

**Test.** TestAWaiterLearnsOfAReopeningWithoutTheSmallPicture.
