# An edition with a telescope named `edition.jsonl` could not be fetched

**Found by** a separate reading of the code, and then reproduced with real processes.

**How it showed.** `publish` accepted it, and `get` and `verify` then failed for all that telescope's files. With `SHA256SUMS`, a mirror had a file and a folder of one name.

**Cause.** A copy of an edition has those two files beside the telescopes' folders.

**Fix.** `client.Names` gives such a telescope's folder a mark, in every download and mirror. `verify` also accepts the unmarked folder that an earlier release wrote.

**Other options.** Refusing the names would not help editions that exist, and would stop stations that work. A telescope named `editions` was tried too, and does no harm: only a signed file counts as an edition.

**Test.** TestTelescopesThatAreNamedAsAnEditionsOwnFilesAreFetchedAndMirrored

**Cost.** Somebody who has fetched such a telescope's files before fetches them again, into the marked folder.
