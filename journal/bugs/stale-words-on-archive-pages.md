# The Archive page and the keeper's page kept stale words

| What was seen | Cause | Fix |
| --- | --- | --- |
| The Archive page called its list both current and perhaps short. | A list of the show that umbra used again was reported as not current, beside a fresh list of files. | The latest list of files speaks for both. That removed the page's rechecks. |
| With a half-typed date, it kept "The origin confirms" after the origin had stopped. | Each request failed on the filter, so no newer word came. | The page then asks without the filter. |
| Withdrawn files came back once only an outdated keeper answered. | Keepers make a viewer's pages, so the viewer never had the withdrawals. | It keeps the operator's latest records, and applies them to a list that ends before them. |
| A keeper counted 380 items of 299. | It added up entries, with repeats and withdrawn files. | It counts as a list does. |
| A keeper that retired with nobody on said "Handing over" for ever. | It tried nothing until it had heard a peer, so nothing failed. | After four ticks it says that it is stuck. |

Refusing a list that is older than one which the viewer has served would have been simpler. But during a show every keeper that has been off is older, so the viewer would have listed nothing where it can list nearly all.

**Tests.** TestTheArchivePageHasOneWordOnItsLists, TestAWithdrawnFileDoesNotReturnWithAKeeperThatMissedThat, TestAKeeperCountsAFileOnceHoweverOftenItWasAdded and TestAKeeperThatRetiresWithNobodyOnSaysThatItIsStuck.
