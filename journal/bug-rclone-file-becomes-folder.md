# rclone fails once a mirrored file's name has become a folder's

**Found by** a tester of the clients. **This is open.**

**How it showed.** `run1` was mirrored, and later `run1/frame.bin` was added. Every sync then exited with 1 on "not a directory", and so deleted no withdrawn file either. wget copes.

**Cause.** The folder takes the plain name, and rclone deletes the old file only after it has copied.

**Considered, and not run.** `--delete-before` would clear the way. But it would also delete a file that has only got another name before fetching it again, so a peer that stopped then would cost the mirror a good file.
If the file kept the name instead, the names of all that is in the folder would change in mirrors that exist. A loud failure that loses nothing seemed better than either.

**Test.** TestTheDocumentedSyncFollowsAFileWhoseNameBecomesAFolders is expected to fail.
