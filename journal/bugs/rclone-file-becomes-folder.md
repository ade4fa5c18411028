# rclone fails once a mirrored file's name has become a folder's

**Found by** a trial with real clients. **This is open.**

**How it showed.** `run1` was mirrored, and later `run1/frame.bin` was added. Every sync then exited with 1 on "not a directory", and so deleted no withdrawn file either. wget copes.

**Cause.** The folder takes the plain name, and rclone deletes the old file only after it has copied.

**Tried** with rclone 1.60, on a mirror that also had a withdrawn file, and a new one of the same size and date. Each flag ran once with a sound peer, and once with one that listed but gave no file.

| Flags | With a sound peer | When downloads fail |
| --- | --- | --- |
| None | Fails | Fails, and loses nothing |
| `--delete-before`, `--delete-during` or `--ignore-errors` | Right | Deletes the only copy of the old file |
| `--delete-before --backup-dir` | Right | The old file is gone from the mirror, and is in a second folder that would also keep withdrawn ones |
| `--track-renames` | Fails | Fails, and loses nothing |
| The same by `modtime` | Exits with 0, and the new file has the withdrawn one's bytes | The same wrong bytes |

If the file kept the name instead, the names of all that is in the folder would change in mirrors that exist. A loud failure that loses nothing seemed better than either.

**Test.** TestTheDocumentedSyncFollowsAFileWhoseNameBecomesAFolders is expected to fail.
