# Slow holders kept a peer's other downloads waiting

**Found by** a review of the fix for slow lines, before any release had it.

**How it showed.** A viewer was passing on 16 files from keepers with `--max-upload 200kbps`. A file of 1 MB from fast keepers then took over 100 s, in place of 2 s.

**Cause.** Slow pieces held all 8 turns of the line, although the line was nearly empty. A piece that waited for a slow holder was also not asked of a fast one, because the line counted as full.

**Fix.** A peer whose last piece came at 1.4 Mbps or more waits for no other peer, and is also asked for pieces that wait for slower holders. One of the 8 turns is kept for peers of unknown pace.

**Other options and wrong turns.** Two further turns for peers not known to be slow left the pieces that waited for slow holders, and cost a narrow line one file in 13.
Asking holders of unknown pace for waiting pieces fetched many twice on a narrow line: 10 files in place of 13.

**Tests.** TestSlowPeersThatFillTheLineKeepNoFastOneWaiting and TestAFastHolderGivesAFileWhileSlowOnesTakeEveryTurn

**Cost.** Slow holders share 7 turns in place of 8. A fast holder that has not been heard for 2 minutes may wait for the turn for unknown peers.
