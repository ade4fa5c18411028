# A test of making room relied on where the fourth copies fell

**Found by** a developer, when TestFourthCopiesGiveWayToNewFiles failed once in 14 runs with "2 of the 3 hosts needed have it".

**Cause.** Load was the first guess, but none is needed. Each of nine files is acknowledged by three of four keepers, which are drawn at random.
About once in 85 runs all nine fourth copies lie on two keepers. The other two are then full of copies that they acknowledged,
and have promised to keep. So only two hosts can make room, and the tenth file is rightly refused. Forcing that layout gave the same message.

**Fix.** The test checks its premise, that three keepers hold a fourth copy, and builds the swarm again if not. It does so before it lowers
the pledges, so a failure to make room is never tried again. The product is unchanged.
