# The documented `rclone sync` emptied a mirror

**Found by** an outside test of the clients. If the peer stopped or answered 503 during a run, rclone deleted the mirror's files and exited with 0.

**Cause.** Over plain HTTP, rclone reads a page of links and then asks for each file's head. It leaves out, as deleted, any file whose head fails.

**Fix.** Folders also answer WebDAV's `PROPFIND`, which gives names, sizes and dates in one answer that either arrives whole or is an error. The docs use that.
For those who keep the old command, a peer remembers the heads that it has linked to for an hour, and gives them in place of a 503. No server can help that command once it has stopped.

**Test.** TestTheDocumentedSyncDeletesNothingWhereverThePeerStops takes the command from the docs, and stops the peer after each possible number of answers.

**Cost.** Users should change their command. The remembered heads take up to about 50 MB, for a million files.

**Other designs.** `rclone copy` deletes nothing, but still skips files with status 0, and keeps withdrawn ones. `--http-no-head` leaves rclone no sizes or dates to compare.
The listing is written directly, since it is one element repeated, and a WebDAV library would look each file up again.
