# An older POST /source took over from a newer one

**Found by** three promise tests in one run under load. Just after a restart, viewers played the source's chunks 10 and 12 under consecutive numbers.

**Cause, by reading.** The failure did not show again in nine runs, so two causes that fit were both mended.

- After a restart, a request with the disk's token waits until the peers have been asked, and one with the printed token does not. When the first was let in, it took over from the second, aborted chunk 11, and put its own chunk 10 on air.
- The tests' source hangs up when a new token is printed. If it was half a second late just then, it left a chunk out, which the origin cannot know of.

**Fix.** A request never displaces one that arrived after it. The tests' source dials again however late it is.
A first try had that source keep its connection until it was refused. A reader saw that this would hide the first cause.

**Test.** TestAnOlderPostDoesNotDisplaceANewerOne.
