# A test that came over TCP made a relay "open" for UDP

**Found by** an outside test of the live tree, on real processes. It was new since the last release.

**How it showed.** A server's firewall let in TCP and no new UDP. The only peer that could test it had UDP blocked. The server then said `open`, named no introducer, and six viewers stayed queued beside its 27 slots.

**Cause.** [The fix that let a server join among viewers on TCP](server-cannot-join.md) took any test for a proof of both ports.

**Fix** (`internal/net/nat/address.go`). A testing peer without UDP sends the nonce inverted. Such a test, or such a caller, makes the peer open only provisionally:
it still names an introducer, which callers on UDP use, introduces nobody, reports `nat` to its owner, and goes on testing.

**Test.** TestAPeerThatWasReachedOnlyOverTCPIsStillIntroducedAndTested.

**Cost.** A sound server keeps its warning while all peers that could test it are on TCP. If its UDP port is closed, viewers behind symmetric NATs are still offered its slots in vain.
