# A public relay stayed "not open" for minutes

**Found by** an outside test, which once saw `relay-not-open` on public relays for four minutes. Two transcripts then showed it.

**Cause.** There were two. A relay that waits for its first stranger tests less and less often, down to once in 5 minutes.
And each newcomer asks for a test first, which the relay then sends. A host that it has sent to is no stranger for 5 minutes.

**Fix** (`internal/net/nat/nat.go`). A peer where nobody watches tests at least every 10 s. When it is asked to test a host that is still a stranger, it asks for its own test instead,
at most once in 10 s. The newcomer repeats its request half a second later.

**Tests.** The transcripts `nat-server-tests-often` and `nat-server-tests-first`.

**Cost.** A keeper or gateway behind a NAT causes three small datagrams every 10 s.

**Wrong guess.** Testing more often changed nothing by itself, because of the second cause. Two relays with no other peer still prove only one of themselves open, until a viewer comes.
