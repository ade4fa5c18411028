# rclone could sync with a list that was not current

**Found by** a review of the documents.

**How it showed.** `rclone sync --http-url`, or a sync from `/archive/copy/`, deleted files that the keepers in reach had missed.

**Cause.** Only WebDAV requests to `/archive/files/` needed a current list.

**Fix.** rclone's requests for pages of links need one too. `/archive/copy/` stays as it is.

**Other options and wrong turns.** `rclone sync` and `rclone copy` differ only in what they do to the local folder, so a peer that serves one serves both. `/archive/copy/` is the way out that the refusal names. Without it, rclone could never fetch an archive that was not closed.

**Test.** TestRcloneGetsNoPageOfLinksToSyncWithUnlessTheListIsCurrent

**Cost.** `rclone copy --http-url` needs `/archive/copy/` while the list is not current.
