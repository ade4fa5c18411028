# wget could not mend its own short file while the origin was off

**Found by** an outside test of the clients.

**How it showed.** Every further run exited with 8.

**Cause.** The short file has the date of its download, so the peer took it for a correction.

**Fix.** A peer remembers the downloads that broke off, and serves a client whose file is from that time. Otherwise its refusal, and the manual, say to delete the file.

**Other options and wrong turns.** A peer that has restarted gets only the file's date from wget, and cannot tell. `rclone copy --update` skips the file without asking.

**Test.** TestWgetMendsItsOwnShortFileFromAListThatIsNotCurrent

**Cost.** Up to 10 MB of memory.
