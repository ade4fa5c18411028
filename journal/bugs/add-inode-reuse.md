# `add` took a new frame for a deleted one

**Found by** an outside test of the archive.

**How it showed.** A capture program deleted a frame that was being sent, and wrote the next. `add` said nothing and exited with 0.

**Cause.** A file with the same inode and at least the same size counted as a rename, and ext4 reuses an inode at once.

**Fix.** A rename must also keep the birth time. Where the system gives none, it must keep the size and the time of the last change.

**Other options and wrong turns.** Size and time alone were not enough: frames of one camera have one size, and a copy can keep its time.

**Test.** TestANewFileDoesNotPassForOneThatWasDeleted

**Cost.** One more system call for each file in a scan. With no birth time, as on macOS, a file that both grew and was renamed between two scans counts as failed.
