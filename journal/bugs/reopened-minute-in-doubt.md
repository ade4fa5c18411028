# After `--reopen` on a copy, `export` doubted the first minute

**Found by** an outside test of the operator's tools. The fifth release did not have it.

**How it showed.** Up to 52 s that viewers had played were called `maybe-off-air`, and `export` exited with 1.

**Cause.** The origin took up the keepers' old end only once the flag was settled. Like any origin that hears of an end late, it then named all that it had signed meanwhile. Its clock had never met the end's, so readers doubted those chunks.

**Fix.** A process names none of its own chunks for a break that its own start has ended. They come after it on any clock.

**Test.** TestWhatFollowsAStartThatReopensIsNotNamedAsOffAir. On the real programs `export` now exits with 0, from a copy and from the key alone.

**Cost.** None. If the origin restarts within that minute, the earlier process's chunks can still be named.
