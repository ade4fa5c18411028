# Secrets that were emptied went on working

**Found by** an outside test of suspected leaks.

**How it showed.** After a leak the operator emptied both values in `secrets.json`. The origin took the old ones again, and said nothing.

**Cause.** An emptied file passed for a missing one.

**Fix.** The origin refuses to start, and says to write new ones or to delete the file.

**Test.** TestEmptiedSecretsAreNotTakenForTheOldOnes.
