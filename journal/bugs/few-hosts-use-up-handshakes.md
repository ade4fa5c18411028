# A few hosts could use up a keeper's handshakes

**Found by** a review of the documents.

**How it showed.** In a test, six hosts that connected all the time had a seventh refused. With a keeper's own limit of 100 new connections a second, one host was enough.

**Cause.** The limits for all hosts were first come, first served, and one host's limit was higher than a keeper's.

**Fix.** A host that makes at most one handshake a second may overdraw those limits by half a second's worth. The busier hosts pay that back. The rates and the largest bursts are as before.

**Test.** TestAFewHostsCannotUseUpTheHandshakes, with up to 40 hosts

**Cost.** One busy address gets up to a quarter fewer connections in a burst. About 50 to 100 hosts can still use up a keeper's limit, and 4 to 8 the origin's, since each then asks for no more than an honest one.
