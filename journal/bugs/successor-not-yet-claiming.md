# `get` could miss a file whose holders had all just retired

**Found by** a tester who read the code. It was shown only in a test, since it needs keepers with over a thousand shelves.

**How it showed.** `get` failed a file after 20 s, though a keeper that was up had it.

**Cause.** A keeper with many shelves takes minutes to claim a new one in its record. `verify` already asked keepers that claim nothing, and a fetch did not.

**Fix.** If nobody claims a shelf, or all who do have answered that they lack it, a download asks the keepers that are present before it gives up. Holders that are only off still claim it, so they cause no such search.

**Test.** TestAFileIsFoundAtASuccessorThatHasYetToClaimIt

**Cost.** A download of a shelf that is lost asks up to 128 keepers before it fails. Such a file comes only after the 20 s that `get` waits. Asking from the third try on was quicker, but changed the course of 4 of 80 random schedules.
