# A keeper that was open only in IPv6 was called unreachable

**Found by** an outside test of the archive. The fifth release has it too.

**How it showed.** A keeper on a DS-Lite line counted at first. After a restart among three other keepers with both kinds of address, it said that nobody could fetch from it, and its copies no longer counted.

**Cause.** It asked three keepers to test it, each at the IPv4 address by which that one is known. It then learnt that it was open in IPv6, and noted that only as its other address.

**Fix.** A keeper that is closed in one family and has just been reached in the other is known by that other address.

**Test.** TestAKeeperThatIsOpenOnlyInIPv6CountsAmongKeepersWithBothFamilies, on real processes.

**Cost.** None. It makes the same calls as before.
