# An old copy of origin.key brought back a token and a stream key that had been replaced

**Found by** an outside reading of the documents, and then a test.

**How it showed.** A leaked token was replaced. The origin was later restored from the key's first copy, and took the leaked token for good. A backup with that copy never stopped taking it.

**Cause.** Only the key's own file knew of the replacement.

**Fix.** Each replaced secret is a decision, sealed with a key that follows from the broadcast's. It goes to the other origin and into the archive, like a title.
An origin that finds a newer one goes over to it, hangs up on those who showed the old one, and writes both files again. One that knows the decided secret as replaced insists on its own.

**Not chosen.** Word of the replacement alone would shut the old secret out, and leave the operator with none that works.

**Cost.** Replacing the stream key at one origin now cuts the encoder off at both. The two can no longer have different secrets.

**What stays open.** Until it hears from a keeper or the other origin, a restored origin [cannot know](what-an-origin-cannot-know.md). TestAnOlderCopyOfTheKeyBringsBackNoSecretThatWasReplaced shows that.

**Tests.** TestARestoredOriginLearnsTheNewSecretsFromTheKeepers, TestABackupFollowsSecretsThatWereReplacedAtTheOther, TestTwoKeysEndWithTheNewerSecret and TestANewStreamKeyShutsOutThoseWhoShowedTheOld.
