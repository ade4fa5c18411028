# A page that had seen an end never turned to its gateway

**Found by** an outside test of the pages in real browsers.

**How it showed.** After a reopening it still said "The broadcast has ended" 90 s later.

**Cause.** An ended page never counted as cut off.

**Fix.** It does if nobody answers it and its gateway gets new video.

**Test.** TestAPageThatSawAnEndTurnsToTheGatewayAfterAReopening

**Cost.** An ended page that stays open with no origin keeps asking for the gateway's playlist.

**Afterwards.** A tester of the fix measured a request every 2.4 s from each such page. The pause is now a quarter of the time for which the origin has been silent. TestAPageWhoseOriginHasLongBeenOffSeldomAsksTheGateway covers that.
