# A hidden origin took its own last run for the other origin

**Found by** TestAKeeperAtAHiddenOriginsSiteCountsOnlyOnceTheOriginHasLeft, while that was being written. After a quick restart at a new address, a keeper at the old one never counted again.

**Cause.** For 0.7 s the servers take a stopped run for live, and named its host as the other origin's. The origin stores that for good.

**Fix.** A caller in the same seat is named only if it has been heard since the asker came. TestAnOriginThatRestartsElsewhereDoesNotTakeItsEarlierRunForTheOtherOrigin fails without that.
