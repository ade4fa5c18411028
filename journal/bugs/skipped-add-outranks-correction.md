# A withdrawn file that `add` skipped became the newest version

**Found by** an outside test of the archive.

**How it showed.** After `withdraw --undo`, it had the name, and its correction was listed as older.

**Cause.** The origin signed the entry first, and only then told the station that the file was withdrawn.

**Fix.** The origin signs no entry with a withdrawn file whose name has other versions. The station sends the rest of the batch again without it.

**Test.** TestAWithdrawnVersionThatAddSkipsDoesNotBecomeTheNewest

**Cost.** The refused upload stays on three keepers, unlisted. An older station fails on that batch until the file is taken out of its folder.
