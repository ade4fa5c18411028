# Mirroring tools reverted a correction that `get` had fetched

**Found by** an outside test of the archive.

**How it showed.** With only keepers on that had missed the correction, wget and `rclone copy --update` put the older version over it.

**Cause.** Those tools keep the later file. A mirror dates a correction later, but `get` gave it its frame's time.

**Fix.** `get` and ZIP files use the mirror's date, from the same function. For a receipt or an edition, `get` looks that up, and falls back on when the file was added. A file that is already there gets the later date too.

**Other options and wrong turns.** Dating every file by when it was added would have made rclone fetch all of them again.

**Test.** TestAFetchedFileHasTheDateThatMirrorsGoBy

**Cost.** `get` with a receipt or an edition makes one more search, for up to 5 s. That limit and the fallback [were later removed](get-redates-good-files.md). A corrected file's date is no longer its frame's time.
