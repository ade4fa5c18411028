# A leaked token survived on the backup origin

**Found by** a review of the change that put replaced secrets into `origin.key`.

**How it showed.** The operator replaced the token and, as the console advised, copied the key to the backup origin. The leaked token still ended the broadcast there. The backup also wrote it into its own `origin.key`, and asked for that key to be copied around.

**Cause.** Any `secrets.json` that differed from the key passed for a new edit, also the one that umbra had written before the leak.

**Fix.** The key's file keeps a digest of each of the last 256 secrets that were replaced. Such a secret in `secrets.json` gives way to the key's, and the console says so.

**Test.** TestAnOlderSecretsFileBringsBackNoSecretThatTheKeyKnowsAsReplaced.

**Cost.** An operator cannot go back to a secret that was replaced.

Letting the key always win was rejected, because an older key is restored beside a newer `secrets.json` too. File times do not survive copying.
