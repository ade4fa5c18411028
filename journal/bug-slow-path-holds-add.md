# A slow path to one keeper holds an add up

**Found by** the simulator's random schedules: a file of 9 MB was not archived after 50 s of calm. This bug is open.

**How it showed.** The network lost 2% of packets, with round trips of 60 to 300 ms. Three keepers retired in the middle of the upload, which threw away most of its first 14 s. The add kept moving, and had sent 8.5 of 9.3 MB when the run ended. That schedule ran out of time with 8 of 24 seeds.

**Cause.** There are two. Loss holds each QUIC connection to about 0.3 to 0.6 Mbps, so the whole add gets under 2 Mbps. Also, a keeper is given pieces by how fast it passes them on, not by how fast it receives them, and a piece on its way to one keeper is sent to no other. The last three pieces waited over 25 s on the slowest path, and for the last 10 s the other two paths were idle.

**Tried.** Each path was given only what it had been measured to carry in 3 s. With a floor of one piece that did not help, since one piece uses only one of a path's three connections. With a floor of three, the first seed passed, and an upload with one path of 1 Mbps took 20 s instead of 23 s. But 7 of the 24 seeds still failed, so the change was left out.

**Not tried.** Sending the last pieces again on the idle paths, and letting a keeper that retires finish an upload that it has begun.

**Test.** TestASlowPathToOneKeeperDoesNotHoldAnUploadUp, which is expected to fail. It shows the second cause.
