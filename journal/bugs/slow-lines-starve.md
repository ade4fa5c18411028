# Transfers starved on slow lines

**Found by** an outside test of the archive. On a download of 1 Mbps, `get` kept 1.7 of the 22.5 MB that its line carried and finished no file.
At 500 kbps it called sound files lost. A last holder with `--max-upload 100kbps` gave almost nothing.

**Cause.** Up to 120 pieces were under way whatever the line. A call failed unless 32 kB came within 20 s, and what had come was thrown away.
Late pieces were asked of further holders, which added to the load. The small files of one shelf were written only once all had come.
An upload had the same 20 s rule, and `add` counted its two minutes of patience from the last finished copy, not from the last piece.

**Fix.** Pieces take turns in both directions, as [turns on a line](../line-turns.md) describes. A transfer fails only if it moves under 2 kB in 20 s.
A request can name the byte from which it wants a piece, so a broken call is continued. A small file is written as soon as its pieces are there.
A holder whose calls time out on open connections is waited for as a busy one is. A further connection to a peer is opened only once that peer has shown about 400 kbps,
and if its handshake fails, the first is used.

**Tests.** TestANarrowDownloadIsSpentOnWholeFiles, TestTheSlowestHolderGivesEveryFile, TestSmallFilesOfOneShelfAreWrittenAsTheyArrive,
TestAPieceThatNeedsLongerThanTheLineStaysUpArrives, TestAKeeperOnANarrowUplinkMakesSeveralCopiesAtOnce and TestASlowDepositThatHasMadeProgressOutlastsAnOutage.
They run real QUIC over `lab/memnet`, with no real clock. On real processes, `get` now keeps 18.5 of the 22.5 MB, with 14 whole files.
A last holder with `--max-upload 100kbps` repaired none of six shelves of 300 kB in 600 s, and now repairs all in 390 s.
`verify` reads 13 MB at 500 kbps in 252 s, and `add` sends 4.4 MB at 200 kbps in 208 s.

**Cost.** A transfer starts with 8 pieces and doubles from there, so a fast line needs a few more round trips to fill. With round trips of 80 ms, getting 32 MB took 3.1 s in place of 2.9 s (the middle of three runs),
and adding them 6.9 s in place of 6.2 s (one run). A request for a piece has one more field.

**Not solved.** Five clients at once on one holder whose line itself is 100 kbps, and drops packets beyond a queue of 300 ms, starve each other's handshakes.
In 6 of 10 runs in memory some client gave up on a file, with exit status 1. A keeper's own `--max-upload` queues fairly in place of dropping.
