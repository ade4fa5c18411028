# A watch missed a frame that came and went while it was adding others

**Found by** an outside test of the operator's tools.

**How it showed.** One frame waited for an origin that was down. A second lay in the folder for 30 s, and was moved off. The watch never named it, and exited with 0.

**Cause.** It scanned only between passes, and a pass lasts as long as the origin is away or the upload takes.

**Fix.** It goes on scanning during a pass, and reports what disappears by the same rule.

**Test.** TestAWatchNamesAFrameThatCameAndWentWhileItWaitedForTheOrigin

**Cost.** Scans take up to a tenth of the time during an upload too. A watch still does not scan while it compares its receipt with the archive.
