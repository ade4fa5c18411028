# With a full temporary folder, a rollback brought a leaked token back

**Found by** an outside test of the guards.

**How it showed.** The folder was full while the token was replaced, and nothing warned.

**Cause.** The note of the secrets was first written at a replacement, and its write reported no error.

**Fix.** Every start writes the note, so it has its room. If a write fails after a replacement, the console says so, and the origin tries again until it succeeds.

**Test.** TestAnOriginSaysSoUntilItCanNoteItsNewSecrets.
