# The Archive page wrote its offer of the replay once

**Found by** a tester in a browser. "Too few keepers answer" stayed above "The origin confirms that the list is current", and a show of 122 s was still called "About 5 seconds".

**Cause.** `findShow` stopped at its first answer. An earlier fix had joined the page's other two sentences about its lists, and missed this one.

**Fix.** The page follows the show's list until Play is pressed, and draws the sentence anew twice a second. It rests ten times as long as a look has taken, so a long show on a slow line costs a tenth of the time at most.
The page also takes the moment out of its address at the start, so that the same marker works again. That has no test.

**Test.** TestTheArchivePageKeepsItsOfferOfTheReplayUpToDate.
