# A new key kept the leaked key's token and stream key

**Found by** an outside test of the operator's tools. The operator removed a leaked `origin.key` and started again. The old key still gave the new broadcast's token. The reverse was true too: restoring `origin.key` alone brought back a token that had been replaced.

**Cause.** `secrets.json` outlived the key that it came from, and the key knew nothing of an edit.

**Fix.** An origin that makes a key first moves all records and the archive to `other-broadcast-N`, and says so. Edited secrets are also written into `origin.key`, and the console asks for a new backup.

**Test.** TestSecretsGoWithTheKey.

**Cost.** Deleting `secrets.json` gives the last secrets, and no longer the first.

A copy of the key from before the edit still gives the old secrets, as TestAnOlderCopyOfTheKeyBringsBackNoSecretThatWasReplaced shows. An origin that has only that file has no way to know until it hears from keepers. A sealed record in the catalogue could tell it then; that was not built.
