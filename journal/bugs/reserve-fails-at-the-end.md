# A sender in reserve exited with 1 after a plain end

**Found by** an outside test of senders.

**How it showed.** After "End broadcast" and Ctrl-C, a sender in reserve often waited 18 s and said that 1 s of video was not archived. `close` then refused.

**Cause.** The origin takes a reserve's second only where the show has a hole, and it waited for a later chunk, or for 30 s, to be sure of one. After an end no later chunk comes, and the chunk that the end fell into looked like a hole.

**Fix.** The last 1.5 s before an end are no hole. An earlier hole is sure once the end is 3 s old.

**Other option.** The second rule alone would have archived a second of each such reserve after a plain end.

**Test.** TestAReserveLearnsSoonAfterAnEndWhetherItIsNeeded.

**Cost.** A reserve does not fill a hole that lies wholly in those 1.5 s. It keeps that second in `not-wanted/`.
