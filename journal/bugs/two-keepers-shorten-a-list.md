# Two keepers together can leave a file out of a list

**Found by** a review of the documents.

**How it showed.** In a test, two keepers that hid the same entry gave a list of 349 of 350 files, with no error.

**Cause.** A reader checks the signed logs for holes only where a list rests on one host.

**Fix.** [Readers now check the logs, or say that they have not](../proof-of-lists-and-copies.md). A full cure needs an index that the origin signs, so that a keeper can prove a part of the list whole.

**Other options and wrong turns.** We tried having no two keepers confirm each other, so that every search reads the logs. That caught the hidden entry. But one keeper that merely claimed more entries could then fail every list, as TestAKeeperThatOnlyClaimsMoreThanTwoOthersFailsNoList showed. Every reader would also fetch the whole catalogue, and one of over 32 MiB would give no list at all. Falling back on the two keepers' word would protect nobody, since they could force that by stalling.

**Test.** TestTwoKeepersTogetherCannotLeaveAFileOffAPageOfALargeArchive, which is expected to fail.

**Cost.** None.
