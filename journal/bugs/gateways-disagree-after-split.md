# Gateways disagree after a split in which an origin restarted

**Found by** an outside test of the core. **It is still open.**

**How it showed.** The origins were split for 16 s with a gateway on each side, and the first origin restarted meanwhile. After the split both gateways played.
When one was killed 40 s later, ffmpeg behind a failover proxy played none of the next 250 frames. Without the restart it played all.

**Cause.** A run that continues no other numbers its segments from the time, at two a second, so it is ahead of the running count by the show's age.
When the other side's run wins, the gateway that followed the restarted origin sees its numbers fall, and lifts them by 2^20 to keep its own players going. The other gateway does not.

**Options.** None was built.

| Option | Verdict |
| --- | --- |
| The gateway does not lift | Its own players then wait for as long as the show is old, with no second fault. |
| The restarted origin goes on from its stored count | That count is up to 15 segments old, so it must still begin above the backup's. An origin that was away for long would fall below what the backup has used. |
| The winning origin leaps above the other's count when they meet, and gateways drop their lift | This is the whole fix. The origins must exchange their counts before the loser's gateways get a chunk, and every playlist of both sides begins anew. |

**Test.** TestGatewaysAgreeAfterASplitInWhichAnOriginRestarted is expected to fail.
