# `add` called a file harmless when it could not unpack it

**Found by** an outside test of [the earlier fix](add-publishes-packed-secrets.md).

**How it showed.** A log with the stream key was archived from a file of `zstd --long=31`, `xz --delta`, `zip -Z bzip2` or `tar --format=v7`. The same held for a ZIP file without its index, and for five layers of packing.

**Cause.** The search took each error of a decoder for damage, and damage for a reason to let the file in.

**Fix.** Only what was searched is cleared. Any error of unpacking, but for the end of the data, fails the file, and `--include-unsearched` is the way out. The search still goes through the other members, so the flag lets no secret pass that can be seen.
The file stays a debt, since it may be a night's frames. The oldest tar format is known by its checksum. `site` refuses a folder with such a file.

More decoders were rejected. Each covers one option, and the next rare one would pass again.

**Tests.** TestAFileThatCannotBeUnpackedIsNotCleared, TestASecretIsFoundInTheOldestFormatOfTar, TestAFolderWithAFileThatCannotBeUnpackedIsNotCleared and TestAddTakesAFileThatItCannotSearchOnlyWhenToldTo

**Cost.** A damaged packed file, or a ZIP file in Deflate64 as Windows writes for large ones, needs the flag.

**What a test of this fix found.** It refused the padded files of macOS's tar, and a text that begins with `PK00`. TestSoundFilesAreNotTakenForDamagedOnes covers those.
It had always missed secrets in the second of two joined tar or ZIP files, in a text after a tar file, and in a ZIP file behind a program. TestASecretIsFoundInJoinedFiles covers those. The last costs a read of each file's last 64 KiB.
