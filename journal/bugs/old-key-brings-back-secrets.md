# An old copy of origin.key brought back a token and a stream key that had been replaced

**Found by** an outside reading of the documents, and then a test.

**How it showed.** A leaked token was replaced. The origin was later restored from the key's first copy, and took the leaked token for good. A backup with that copy never stopped taking it.

**Cause.** Only the key's own file knew of the replacement.

**Fix.** Each secret that the operator chooses is a decision, sealed with a key that follows from the broadcast's, and so is the fact that one was replaced. Both go to the other origin and into the archive, like a title.
An origin goes over to the latest that was never replaced, hangs up on those who showed the old one, and writes both files again. The key's file keeps each secret's date.

**The first version** had one decision for the token, and kept the list of replaced ones in the key alone. An outside test saw that a stale `secrets.json` beside the first key, which looks like a fresh edit, then brought its token back at both origins.
And a key that was restored had no date for its token, so an older one could win.

**The second version** had two faults, which another outside test found. It dated a secret from an earlier release by the first start after the upgrade, so the origin that was upgraded last won, even with a leaked token.
Such a secret is now dated by when `secrets.json` was written (TestAnUpgradeKeepsTheSecretsThatWereWrittenLast). A copy that does not keep the file's date defeats that, so the changelog tells operators to give both the same.
And a value that had been both token and stream key counted as replaced when only one was changed (TestABackupFollowsAStreamKeyThatWasOnceTheTokenToo).
The first of those tests then failed once in five runs: the start's write of `origin.key` could land after that of the newer secrets. One task now makes both.

**Not chosen.** Word of the replacement alone would shut the old secret out, and leave the operator with none that works.

**Cost.** Replacing the stream key at one origin now cuts the encoder off at both. The two can no longer have different secrets.

**What stays open.** Until it hears from a keeper or the other origin, a restored origin [cannot know](../what-an-origin-cannot-know.md). It now [holds the old secrets back](../sure-decisions.md) meanwhile.

**Tests.** TestARestoredOriginLearnsTheNewSecretsFromTheKeepers, TestABackupFollowsSecretsThatWereReplacedAtTheOther, TestAStaleSecretsFileBringsNoTokenBackToABackupThatMissedIt, TestTwoKeysEndWithTheNewerSecret and TestANewStreamKeyShutsOutThoseWhoShowedTheOld.

**With two keepers,** the same outside test found that neither got the record: the origin sent a decision to nobody unless it could have three hosts. It now sends it to those that there are, and still reports that they are too few.
