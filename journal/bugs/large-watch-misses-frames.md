# A watch on a large folder missed frames with no word

**Found by** an outside test of the archive at the event's size.

**How it showed.** In a folder of 200,000 archived frames, three new ones stayed for 8 s each. The watch neither archived nor reported them, and exited with 0.

**Cause.** Each scan examined every file, and the rest after it was ten times as long, with no bound.

**Fix.** Every scan lists every folder, and the rest is at most a second. It examines the new files and those that changed in the last two minutes. The others take turns, within 100 ms a scan,
or a quarter of the last scan's time if that is more. A file that is archived is left out of the rest of the round until it changes. No file events are used, since network shares send none.

**Test.** TestASlowScanDoesNotBlindAWatch, TestAWatchWithNoTimeForOldFilesStillFindsNewOnesAndFollowsThem, TestAWatchIsDoneWithAnArchivedFileUntilItChanges

**Cost.** A large folder is listed about once a second, and the watch remembers each name. An old file that is written over in place is still noticed only when its turn comes, or at a closing or the watch's end.

**Failed attempt.** At first the scan was cheap, but the round still went through all 200,000 files whenever one had changed, and rested for 2 s. The outside test then found a station that owed for good,
most likely for a frame that was seen but not archived within its 8 s.
