# A fast peer had no limit on TLS handshakes

**Found by** a review of the archive's connections.

**How it showed.** A host that closed each connection at once could keep a peer's cores busy.

**Cause.** The limit on new connections followed from the upload, and did not cover TCP. The count for each host ended with its last connection.

**Fix.** One limit covers QUIC and TCP on every peer: 1,000 a second, and 200 for a host. Hosts share 256 counters by a hash, so these outlast connections and cannot grow.

**Test.** TestHandshakesAreLimitedThoughEachConnectionClosesAtOnce

**Cost.** One host in 256 shares its allowance with a given other. Five hosts can still use up the whole allowance, which keeps new clients waiting.
