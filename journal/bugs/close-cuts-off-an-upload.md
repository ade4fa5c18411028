# `close` cut off an upload

**Found by** an outside test of the operator's tools.

**How it showed.** A station was 8 s into an upload of 24 s. `close` exited with 0, and the file could never be archived.

**Cause.** A station spoke to the origin only once its bytes were on the keepers.

**Fix.** It now says each second [how many files are left](../who-still-owes.md).

**Test.** TestAnUploadUnderWayKeepsTheArchiveOpen.

**Cost.** One small call a second, and up to 3 s at an exit with the origin out of reach.
