# `add` published keys and tokens

**Found by** an outside test of the archive.

**How it showed.** Adding a folder that held the origin's data folder, or a shell pattern that reached into it, archived `origin.key` for good. `add --data` archived station files.

**Cause.** Only the one path that a flag named was private, and a path's parents were never looked at.

**Fix.** `internal/base/secret` knows keys, station files, tokens and start-up logs by their first 16 KiB, also in UTF-16. Every origin's data folder is left out, and so is any path below one.

**Other options and wrong turns.** Treating every folder with a file named `origin.key` as a data folder would skip a folder of frames that has a backup of the key, so the lock file must be there too. A keeper's folder may be a whole drive, so there only the content counts. The first version failed a file that could not be read during the scan, but on Windows that is how a capture in progress looks. Such a file is now checked just before it is sent.

**Test.** TestAddPublishesNoSecretWhereverItLies

**Cost.** Each file's first 16 KiB are read once more. Frames inside an origin's data folder must be moved out. A secret in a compressed file, or further into a large one, is not seen.
