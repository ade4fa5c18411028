# An upload overrated its line

**Symptom.** TestNoPieceIsSentTwiceWhereThatWouldNotHelp failed once in a whole run of the tests: with prompt keepers, 40 pieces were sent as 41. That case alone then failed once in 360 runs. Its time is simulated, but the order of its goroutines is not.

**Trace.** At 4.9 s, the uploader took its line of 20 Mbps for 28.8. It had used under half of that in the last period, so it called the line idle. A push that had taken 3.14 s was then past the least patience of 3 s, and the piece went to a second keeper too.

**Cause.** In each of 645 uploads over that line, the highest rating was over the line's rate, from 20.7 to 31.8 Mbps. The uploader divided all bytes that had left during one push by that push's time, and some of those were still in the line's queue, or lost.

**Fix.** The rate counts only pieces that were both sent and acknowledged within a span of time, and takes the best such span among the last 160 pieces. That cannot be too high.
It is too low while the first pieces are under way, which only makes the uploader more patient. Counting the bytes that had left before a push's last one was weighed, but TCP's buffers and lost packets would still have counted.

**Result.** The first test is unchanged, and passed 1,055 runs of 1,055. TestAnUploadDoesNotOverrateItsLine now asserts a rating between half of the line's rate and all of it.
