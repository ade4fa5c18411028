# `add` left out a folder that was renamed while it listed, and exited with 0

**Found by** a tester of the clients, on the real programs.

**How it showed.** A subfolder was renamed or moved away during the only scan of a single run.

**Cause.** The scan passed over a name that had gone, and no second scan followed.

**Fix.** A single run has two scans, and reports a name that goes under one as failed.

**Other options and wrong turns.** Scanning until nothing is left would never end beside a camera that goes on taking frames.

**Test.** TestAddMissesNoFolderThatIsRenamedWhileItLists

**Cost.** After such a rename the frames are archived, but the exit is 1, since nothing shows that the new folder is the old one.
