# Chromium could not share with a program whose computer had a local IPv6 prefix, or no IPv6

**Found by** an outside test against the standards.

**How it showed.** The page said that it could not reach the other screens, and the line carried two copies.

**Cause.** Multicast DNS answered with an address in fd00::/8, and the program took no path from that subnet. A computer without IPv6 left the question for such an address unanswered, and Chromium waits 3 s for that, which is longer than a meeting lasts.

**Fix.** Private IPv6 subnets count as the LAN. A computer without IPv6 multicasts an NSEC record once a second while it has a name. The library has no negative answers, and a second socket to hear the questions could take the library's unicast replies.

**Test.** TestNeighboursInALocalIPv6PrefixAreOnTheLAN and TestAComputerWithoutIPv6SaysSoWithinAMeeting.
