# The gateway fallback never played a stream that has only recovery points

An outside test of the clients found it in Chromium, with intra refresh and with open GOPs.

**Cause.** The page asked for segments fitted to a browser by a query, which the gateway ignored.

**Fix.** A gateway serves them under `live/first/` and `live/next/`, made by the same function as a viewer's. Reading the query was rejected:
the documented nginx and many CDNs leave it out of the cache's key, and would mix the kinds.

**Test.** TestAPageOnTheGatewayStartsAtARecoveryPoint.

**Cost.** A gateway holds its 60 segments twice, and a cache fetches up to three forms of each.
