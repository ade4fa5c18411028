# Pieces take turns on a line

`rpc.Line` allows 7 pieces under way, one more for a peer of unknown pace, and 2 with one peer, plus as many as have arrived within about 4 s. Nothing measures a rate or guesses whose
line is narrow: one rule is applied to the whole line and to each peer. Spare copies of late pieces have a small allowance of their own,
so that slow holders which fill the line cannot keep a fast one out. The oldest job goes first, so files are finished one after another.
A peer whose last piece was fast [waits for no other](bugs/slow-holders-block-fast.md).

What was tried, with 32 files of 768 kB, 12 holders and a download of 500 kbps:

| Design | Result |
| --- | --- |
| No turns | 0 of the 19 files that the line carries |
| Turns, with a piece counted as late from when it began to wait | 3 of 9. A spare copy began, and then the first one got its turn too. |
| Late only from when it got its turn, unless it waits for its holder | 12 to 15 of 19 |

- Counting the bytes under way, and not the pieces, let five small files go at once to a holder with 100 kbps, on three connections.
- A slow piece counts as arrived only for the share that came within the 4 s. Pieces that share a line end together, and would otherwise raise the limit each time.
- With turns alone, an upload at 100 kbps still failed in a third of the runs. A second connection's handshake starved behind the first, and the keeper counted as gone.
- The rest of a piece is asked only of the holder that gave its beginning. Mixing holders would hide which of them sent wrong bytes.
