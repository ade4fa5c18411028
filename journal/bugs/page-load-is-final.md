# One failed download was the end of the page

An outside test of the pages found that a failed download of `node.bin`, or a change of network during the load, left a page that blamed the
browser or said "Starting". Another found that a page with a gateway never played if its network was away when it turned to the gateway.

**Cause.** Nothing was tried twice. The scripts of the gateway and the replay were also fetched only when needed, and a browser never asks again for a module that has failed.

**Fix.** The page retries the node, its Worker and hls.js until they come, and says so. Only an error of the compiler or of a script blames
the browser. All other scripts load at the start. If one of those or a style fails, a small script in `index.html` waits until the host answers and loads
the page again, after pauses that grow to 30 s.

**Tests.** TestThePageLoadsWhateverDownloadFailsAtFirst, and the two tests of the gateway in `e2e/site_recovery_test.go`.

**Cost.** Every visitor downloads the replay's scripts, about 10 kB compressed.
