# An origin on a restored folder served its old list as whole

**Found by** an outside test of the operator's tools.

**How it showed.** The folder was restored while the keepers were off. After 45 s `ls` exited with 0, and `rclone sync` deleted the later files from a mirror.

**Cause.** Any origin called itself up to date once it had heard no news for 45 s, even one that knew its folder to be a copy.

**Fix.** It does not while it is recovering, so its lists say that they may be short and its mirror answers 503.

**Test.** TestARestoredOriginCallsNoListWholeUntilAKeeperIsBack.

**Cost.** A moved folder gives no whole list until a keeper answers. New keepers still vouch for what they have, as they do when every keeper that knows more is out of reach.
