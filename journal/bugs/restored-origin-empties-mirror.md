# An origin on a restored folder served its old list as whole

**Found by** an outside test of the operator's tools.

**How it showed.** The folder was restored while the keepers were off. After 45 s `ls` exited with 0, and `rclone sync` deleted the later files from a mirror.

**Cause.** Any origin called itself up to date once it had heard no news for 45 s, even one that knew its folder to be a copy.

**Fix.** It does not while it is recovering and no earlier keeper has answered, so lists say that they may be short and its mirror answers 503.
At first one new keeper undid that, as a review showed, since any peer's word was enough. The origin's word now overrules the keepers'.

**Test.** TestARestoredOriginCallsNoListWholeUntilAKeeperIsBack.

**Cost.** A moved folder gives no whole list until an earlier keeper answers, the roster forgets them, or `archive/adrift` is deleted. A reader that does not hear from the origin still takes the new keepers' word.
So do all readers if the copy's roster has under three hosts.

**Still open.** An outside test of this fix restored a copy from before the third keeper, and let one new keeper join. The origin then ended its recovery, called its empty list whole, and a mirror deleted all seven files.
That copy looks exactly like a folder that was prepared on one computer and moved to another before the show. Doubting both would fail every list and edition of such a broadcast for good.
TestACopyFromBeforeTheKeepersCallsNoListWhole is expected to fail.
