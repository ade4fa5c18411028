# Replacing an origin ended --trusted-keeper

**Found by** two outside tests, of restoring and of takeovers. After the documented replacement, both origins called seconds and files archived that no trusted keeper had. A damaged file at the backup did the same.

**Cause.** The list was no decision. The backup copied it from each report, also from the empty one of a replacement. Only a backup inherited it, and keepers did not have it.

**Fix.** It is a decision, which the flag makes as other flags do, and which the keepers and both origins hold. It ends only when the flag is taken out at a folder that remembers it, and the other origin names none.
The registrar reads it from its catalogue too. The director reads the log four times a second, and a restored origin could archive in between.
The list from the other's reports still counts while no decision is known, as in a backup's folder from 7f95fef8. An empty report no longer overwrites it.

**Tests.** TestAReplacedFirstOriginEndsNoTrust and TestTrustOutlastsTheDamageOrLossOfABackupsFiles failed before. TestTrustEndsOnceNeitherOriginNamesAKeeper and TestOnlyAFlagThatIsTakenOutEndsTrust guard the way out.

**Cost.** The decision has room for 12 keepers, where a report had 64. A first origin that names none now follows a backup that does.

**A bug that the fix brought.** A later outside test upgraded a pair from 7f95fef8 whose trust had been ended while the backup was off. There was no decision, so the backup's stored list came back at both origins, and nothing was archived.
A first origin that comes from such a folder with no flag now assumes that no keeper is trusted. The test is TestAFirstOriginThatIsUpgradedWithNoFlagTrustsNoKeeper.
