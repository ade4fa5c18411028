# `add` published a secret in an xz file, or late in a large ZIP file

**Found by** a review of [the earlier fix](add-publishes-senders-log.md).

**How it showed.** A log with the stream key was archived if it was packed with xz, bzip2 or zstd, lay in a ZIP file inside another packed file, or came after 16 MiB of other content.

**Cause.** The search knew three formats. When it had used up its 16 MiB, it called the file harmless.

**Fix.** A search that is cut short clears no file. The scan still stops at 16 MiB, so that a growing file cannot hold up `--watch`. The rest is searched before the file's first byte is sent, and in a dry run.
All formats go through one function, so each may lie in any other.

**Tests.** TestASecretIsFoundAnywhereInAPackedFile, TestASearchThatWasCutShortClearsNoFile and TestAddFindsASecretLateInALargeZIP

**Cost.** A large packed file is unpacked once before it is sent. The program links two more decoders, from modules that it already required. 7z, RAR and encrypted files are not opened, as the manual says.

**What a test of this fix found.** The search no longer knew a file of `zip -s`, and did not know one of `pzstd`. TestASecretIsFoundBehindAPackersPreamble covers both.
Each scan also spent 32 ms on every bzip2 file, even one that was archived. Those now wait for their turn, as TestAQuickSearchUnpacksNoBzip2 shows.

Files with rare options still passed, which has [its own entry](add-clears-what-it-cannot-unpack.md).
