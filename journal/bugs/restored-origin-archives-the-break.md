# A restored origin with `--reopen` archived the break

**Found by** an outside test of senders.

**How it showed.** The origin lost its disk during a break. A sender's 18 s from that break were archived, exported and replayed.

**Cause.** The origin did not carry out the log's end, since the flag took it back. So it never recorded the time between the two.

**Fix.** Whenever its decisions have replaced an end that the log has, it records that time as off air. For `--reopen` it does so before it judges any second.

**Test.** TestAReopeningKeepsTheBreakAfterAnEndThatOnlyTheLogHas.
