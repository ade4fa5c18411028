# UPnP asked the proxy

**Found by** an outside test of hangs and limits.

**How it showed.** With `http_proxy` set, requests for the router went to the proxy, and no port was mapped.

**Cause.** The library used Go's default HTTP client.

**Fix.** The router has a client of its own, with no proxy, which follows no redirect.

**Test.** TestTheRouterIsNotAskedThroughAProxy

**Cost.** None.
