# rclone could sync with a list that was not current

**Found by** a review of the documents.

**How it showed.** `rclone sync --http-url`, or a sync from `/archive/copy/`, deleted files that the keepers in reach had missed.

**Cause.** Only WebDAV requests to `/archive/files/` needed a current list.

**Fix.** rclone's requests for pages of links need one too. `/archive/copy/` stays as it is.

**Other options and wrong turns.** `rclone sync` and `rclone copy` differ only in what they do to the local folder, so a peer that serves one serves both. `/archive/copy/` is the way out that the refusal names. Without it, rclone could never fetch an archive that was not closed.

**Test.** TestRcloneGetsNoListAnywhereUnlessItIsCurrent

**Cost.** `rclone copy --http-url` needs `/archive/copy/` while the list is not current.

**A later attempt at `/archive/copy/`.** rclone deletes nothing after any error. So a proxy in front of a real keeper added a folder that cannot be listed to each list that was not current.

| rclone 1.60, with the origin off | `copy --update` | `sync` |
| --- | --- | --- |
| As it is | Exits with 0 | Exits with 0, and deletes the later file |
| With that folder | Exits with 1 | Exits with 1, and keeps it |

In both rows the two commands sent the same requests, with the same headers and bodies. So any answers that let the documented copy succeed also let a sync delete.
The folder was not kept: it would make a released command fail at every run, to guard against one that the manual forbids.
