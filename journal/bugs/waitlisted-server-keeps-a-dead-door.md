# A restarted server asked a door that led nowhere, for ever

**Found by** TestTheConsoleSaysWhyServersDoNotForwardAndTheShowResumesWithOne, which failed about one run in six. After the only server's restart, viewers had only the small picture, while the origin had 24 free slots.

**Cause.** A trace of the server's datagrams showed it. Its first question left before the tunnel was up, and the second went to the door of a backup that did not exist.
Then the small picture arrived, which put the server on the waitlist. It still asked the origin twice a second, but the waitlist cleared its note of unanswered questions, so it never tried the next door.

**Wrong guesses** were a busy computer, and the changes to the doors' budget that were being tested. The code before them failed 1 run of 7 too.

**Fix.** A hidden origin's server keeps that note while it is waitlisted.
TestAHiddenOriginsOnlyServerGetsTheFullPictureAfterEachRestart was stuck in 5 of its 10 runs without that. It needed a server with no slot: with 20 Mbps, no simulated run showed it.
