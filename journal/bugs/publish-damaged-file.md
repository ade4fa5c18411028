# `publish` signed an edition with a file that could not be fetched

**Found by** an outside test of the archive. The only live holder knew that its copy was damaged.
A trial of the operator's tools then published a file whose holders were all off, because the check ran out of its 8 s.

**Cause.** A keeper that would not confirm a copy still counted if it gave the manifest, as one that holds a half does. `publish` also took "unknown" for "available".

**Fix.** `publish` has the holders read their copies, and fetches any file that then has no sound one, since halves or two damaged copies may still give it. Pages count such a copy as unknown.

**Test.** TestPublishRefusesAFileWhoseCopiesHaveAllRotted, in which no keeper has noticed yet. **Cost:** `publish` takes as long as the keepers need to read the files.
