# `verify` passed a copy of an edition whose list was damaged

**Found by** an outside test of the archive's clients.

**How it showed.** With `edition.jsonl` cut short, `verify EDITION --dir` exited with 0 while keepers answered. The copy could no longer be checked offline.

**Cause.** It passed over the damaged file, and fetched the list.

**Fix.** A file of that name must be a sound edition.

**Test.** TestAnEditionsCopyKeepsCasesApartAndNeedsItsList

**Cost.** None.
