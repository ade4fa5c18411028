# A restored origin took its old secrets through a tunnel, and went on air after an end

**Found by** an outside test of suspected bugs, and by reading the documents.

**How it showed.** A leaked stream key that had been replaced sent 12 s through a tunnel. An encoder that had run on since the end was broadcast until a keeper told of that end.

**Cause.** Callers on the origin's own computer were taken for the operator. They skipped both the hold on a copy's secrets, and the 2 s in which any start asks its peers.

**Fix.** That exception is gone, with the list of headers that told a proxy from a local caller. Standard input waits too, except at a backup, where it could block an encoder that feeds both origins. The token that is printed at such a start still works at once. A held caller now waits for 10 s before it is refused, so that an encoder which starts with a new backup survives.

A tester found two slips in that. A token that was printed before a restart during the hold was refused, and a confirmation that the disk had refused was never saved. The first works again, and the second is tried until it is saved.

**Tests.** TestAPrintedTokenOutlastsARestartDuringTheHold, TestKeepingTheSecretsAtOnceOutlastsARestart, TestARestoredOriginTakesNoOldSecretThroughATunnel, TestARestoredOriginShowsNothingAfterAnEndThatItsKeepersHave and TestARestoredOriginShowsNothingFromItsStandardInputUntilItIsConfirmed.

**Cost.** After a restore with no peer in reach, the operator must choose "Keep the old stream key" even for a local encoder. After a plain restart with every peer off, a local encoder waits for 2 s. The source of the fault tests had relied on the exception, and now uses the token that each start prints.
