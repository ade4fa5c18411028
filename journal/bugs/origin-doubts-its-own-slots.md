# A restarted origin kept its own slots from joiners for 20 s

**Found by** a whole run of CI, in TestTheSmallPictureKeepsThePromisesThroughFaults.

**How it showed.** A viewer that started while both origins were being killed had no picture for over 15 s after they were back. The origin had seven or eight free slots of the small picture all that time, and told the viewer to queue.
Repeated side by side, the test failed so in 3 of 582 runs.

**Cause.** A joiner tells the origin of each relay that it could not reach, or that did not deliver. After two such reports, that relay's permits stop counting for 20 s.
Those who were joining the origin when it died reported it to its next run, which then doubted its own permits. What was left was no more than the reserve, so nobody was let in.
One stranger could have done the same with one question.

The first guess was the pause of a viewer that saves data, since the first victim was one. The second victim was not. A build that printed the origin's pool showed its own batch as doubted.

**Fix.** The origin ignores a report about itself. The joiner that brings it has just reached the origin.

**Test.** TestAnOriginGivesOutItsSlotsThoughJoinersReportThatItFailedThem. The test that found it then passed 300 of 300 runs, which alone would prove little at that rate.
Over 10 s passed from a viewer's start to its first picture in 22 of 3,050 starts before, and in 12 of 4,781 after. That includes the seconds in which no origin ran.

**Still open,** from a review by reading, and with no test. Reports do not expire and do not name who made them, so a healthy relay that starved while the origin was down can be doubted in the same way, and one question can have any relay doubted.
An origin whose own line is choked now offers its slots until it notices that itself.

**Not traced.** At a load of 200, the program of 7160eb49 failed the same test in 3 of 200 runs, with a viewer that had no picture in its first 15 s.
