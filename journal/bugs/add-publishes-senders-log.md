# `add` published a sender's log with the stream key

**Found by** an outside test of the operator's tools.

**How it showed.** `umbra send > send.log` ran in the capture folder. `add` archived the log, and exited with 0. A key beyond the first 16 KiB, or in a compressed log, was known to go out too.

**Cause.** Text logs were known only by `#token=`, which a sender does not print.

**Fix.** The patterns now match the secret's own address, whoever prints it. Texts are searched up to 16 MiB, and so are the contents of ZIP, gzip and tar files.

**Other options and wrong turns.** A prefix on each secret would let one pattern find it anywhere. But secrets follow from the origin's key and must stay the same across an upgrade, and the operator may choose any. A bare secret, with no name or address around it, is therefore still not seen.

**Test.** TestASecretIsFoundWhereverUmbraOrItsManualPutsIt, TestASecretIsFoundLateInALogAndInACompressedOne

**Cost.** A text or packed file is read once more, up to 16 MiB, each time that it changes.
