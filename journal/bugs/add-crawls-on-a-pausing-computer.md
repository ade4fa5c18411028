# `add` crawls on a computer that pauses

**Open.** No fix has been tried.

**Found by** two runs of `e2e/promises` in a cgroup that was frozen for 30 ms of every 100, each on seven cores. One passed whole. In the other, TestASplitAudienceGoesOnAndMeetsAgain waited 45 s in vain for a file to be archived.

**Trace.** No promise was broken, and the show's seconds were archived throughout. In that world, files of about 1.3 MB took 24 s, 16 s and then over 45 s, where the same test in the other run took 3 s for most.
In TestTakeoversCostViewersAndTheArchiveNothing of the same run they took 3 to 39 s. So the station's upload was slow, and not stuck.

**Cause, by reading.** `upload/yield.go` takes any round trip that is 10 to 25 ms longer than the least for a queue on the line, and brakes to a tenth of a rate that may fall to 100 kbps. A pause of 30 ms at either end looks the same.
The tree has learnt that a peer's own stall is no evidence about a line, and the upload has not. A test with `--no-yield` would confirm that, and was not run.

A host that withholds a third of its time can therefore still fail these tests.
