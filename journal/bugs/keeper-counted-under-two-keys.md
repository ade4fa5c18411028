# The console counted a keeper twice after it had lost its disk

**Found by** an outside record of the console under faults.

**How it showed.** For a moment the console counted six keepers where there were five.

**Cause.** A keeper that loses its disk returns under a new key. The new one counted at once, and the old one until a call to it had timed out.

**Fix.** Keys at one address or on one computer count as several keepers only once one has answered the roll call both before and after another first did.

**Test.** TestAKeeperThatHasLostItsDiskIsNeverCountedTwice

**Cost.** A second keeper on a computer is counted a second or two later. Among more than 128 keepers, those of one computer may count as one.
