# Tests raced an origin's start, and a dial's timeout

Found by developers who ran tests many times on a busy machine. The faults were the tests'. The product is unchanged, so there is no cost.

## Polls of the archive's lists

**How it showed.** In 1 of 9 runs, TestTheReplayPlaysInTheBrowserWithTheOriginGone got a 503 from `/archive/items` half a second after the origin's start.

**Cause.** An origin prints its ready line before its archive has opened, and until then answers "the archive is still starting".
A poll straight after the ready line got that answer in 4 of 4 starts, for 30 to 55 ms. The failed run did not log its answer,
so that a slow opening caused it is inferred. The first guess, that joining keepers cause a 503, showed in none of 12 starts.

**Fix.** Every poll of a list in `e2e` uses `awaitList`, which asks again after a 503 and fails on any other error.
The check that a withdrawn file is in no list still demands an answer at once.

## A filtered TCP port

**How it showed.** TestNoCallWaitsForAFilteredTCPPort failed in 1 of 3 runs of its package, at a load of about 170 on 32 cores.

**Cause.** It demanded that 1.5 MB cross QUIC before a TCP dial timed out, in 5 s. With the race detector on that machine, the test took 0.5 to 8 s.

**Fix.** The dial now lasts as long as the test, so a call that waits for it fails, however fast the machine is. The test also demands that TCP is tried.
It fails if `grow` in `internal/archive/rpc/tcp_pool.go` lets calls wait for the first dial.

## A keeper's page port

TestArchiveWithSomeHoldersOff failed in 1 of 10 runs with "address already in use". A keeper that had been off for half a minute
was started again on its page's old port, which the system had handed out meanwhile. No test holds a keeper's page across a restart,
so `restart` now lets a keeper take any port for it.
