# A running origin wrote over an edit of `secrets.json`

**Found by** a separate reading of the code, and then reproduced with real processes.

**How it showed.** The operator changed the stream key in the backup's file and the token in the first origin's, and restarted them in turn. The backup came back with the leaked stream key.

**Cause.** When it heard of the new token, the running backup wrote both secrets from its memory. A single origin that hears nothing new never writes the file, so the lead was wrong for that case.

**Fix.** The origin reads the file first, and leaves each secret that it has neither read at its start nor written since. It does not touch a file that it cannot parse, since an edit may be half done.

**Test.** TestAnEditOfTheSecretsOutlastsNewsFromTheOtherOrigin

**Cost.** Until the restart, the file can show a secret that is not in use, as after any edit.
