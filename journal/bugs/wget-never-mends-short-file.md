# wget could not mend its own short file while the origin was off

**Found by** an outside test of the clients.

**How it showed.** Every further run exited with 8.

**Cause.** The short file has the date of its download, so the peer took it for a correction.

**Fix.** A peer remembers the downloads that broke off, and serves a client whose file is from that time. Otherwise its refusal, and the manual, say to delete the file.

**Other options and wrong turns.** A peer that has restarted gets only the file's date from wget, and cannot tell. `rclone copy --update` skips the file without asking.

**Test.** TestWgetMendsItsOwnShortFileFromAListThatIsNotCurrent

**Cost.** Up to 10 MB of memory.

**After a restart.** A viewer or keeper now saves the download's times in `served-*.json` before it sends the first byte, and again each minute. So even a killed peer knows the short file's date.
It forgets them only once it has sent the last byte. Before, a download that broke off because the holders went counted as whole, and a failed second try replaced the first one's times.
TestWgetMendsItsShortFileAfterThePeerHasRestarted shows the restart. The cost is one synced write for each file that wget fetches. The last 32 such downloads are kept, and an origin keeps them only in memory.
