# An origin took orphans in, and told them to go in the next round

**Found by** a trace of the evictions that cost a second, in the sweep with both pictures. It was their commonest cause.

**How it showed.** After its relays had failed, an origin of 6 Mbps had five children of the full picture, and had told every one to go. One of them had 22 viewers below it.

**Cause.** An origin always has one slot, whatever its upload. The test for a grant counted only the full picture's children toward that slot, and the ledger counted those of both pictures.
Orphans of the small picture could fill the whole upload. The origin then granted its one slot to each orphan of the full picture in turn, and the ledger pressed it within 0.25 s. Each had ended its search, and was fed beyond the budget for 3 s.

**Fix.** A grant counts as the ledger does. An origin with two whole slots or more also keeps the last one from the small picture's orphans.

| 132 schedules that had lost chunks, on two new seeds each | Evictions that cost a second | Full chunks lost after admission | Dark seconds after admission |
| --- | --- | --- | --- |
| Before | 213 | 20,256 | 5,128 |
| The grant counts as the ledger does | 146 | 20,540 | 4,895 |
| The last slot is kept | 194 | 19,095 | 5,160 |
| **Both** | **142** | **19,207** | **4,904** |

**Tests.** TestAnOriginTakesNoOrphanThatItsLedgerWouldSendAway and TestSmallOrphansLeaveAnOriginsLastFullSlot

**Cost.** While an origin has no child of the full picture, it feeds about six fewer of the small one.
