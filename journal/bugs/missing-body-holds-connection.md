# A request whose body never came held its connection for good

**Found by** an outside reading of the gateways and guards, and then shown by the test.

**How it showed.** A request that announced a body, and sent none, kept one of the 1,024 HTTP connections. It needed no token, and no further traffic.

**Cause.** Only the headers had a deadline. Go's server reads the rest of a body before it answers, even if the handler wants none.

**Fix.** Each body has the same 10 s as the headers. A guard that admits the request lifts that, since `POST /source` lasts for hours.

**Test.** TestOnlyTheOwnerMayKeepABodyWaiting

**Cost.** None. A stranger who keeps sending requests can still hold connections, which is why a public gateway stands behind a cache.

**What a test of this fix found.** The deadline also cancelled a listing that took over 10 s, if its request's body came after the headers. No handler reads that body, so the server read it too late. Any body but a POST's is now read first, and the test covers that.
