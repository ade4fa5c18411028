# rclone was refused large files that had been corrected

**Found by** an outside test of the fix for spliced versions.

**How it showed.** `rclone sync` into an empty folder got 409 for up to 3 of 12 corrected files in all three tries, and exited with 1.

**Cause.** rclone fetches a large file in several ranges at once. The peer gave a range only after the request for the first byte, and the requests raced.

**Fix.** rclone lists a file before each try, and resumes nothing across tries. So it gets any range of the version that it last listed or began, and none of another, not even the first.

**Other options and wrong turns.** Allowing every range that has an end would let a stream that resumes join two versions. At first a listing replaced the note of an earlier download. An outside test showed that another rclone's listing then let a resumed download join two versions. That note now stays until its client has been refused.

**Test.** TestRcloneGetsNoPartOfACorrectedFile, since [a later decision](../mirrors-get-only-safe-answers.md) withdrew this fix.

**Cost.** A listing takes one of the peer's 65,536 notes for each corrected name. When those run out, rclone needs another try. It also does for a large file whose old version it has fetched since the peer started. The peer takes two copies of rclone on one address for one.
