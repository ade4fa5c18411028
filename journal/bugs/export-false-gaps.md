# An export reported gaps in a file that lacked no frame

**Found by** an outside test of senders and exports.

**How it showed.** A span that ended between two drops of a sender had a gap of one chunk. A plain encoder's show beside displaced late seconds had a gap of 12 billion.

**Cause.** Late seconds have the highest numbers, wherever they lie in time. The span's end was counted on from the highest number's date. And only a sender's chunk could count as joined to the file's end or to a late second.

**Fix.** A span reaches into a gap only by the time that is left after its latest chunk, or before its earliest. A plain encoder's chunk joins the file's ends too, and joins a late second by their dates.

**Test.** TestASpanOfTimeDoesNotReachBeyondALateChunkInItsMiddle and TestLateNumbersMakeNoGapBesideAPlainEncodersChunks

**Cost.** None.
