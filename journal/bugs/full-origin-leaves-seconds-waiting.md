# An origin whose upload is full leaves waiting seconds unarchived

**Found by** the simulator, in schedule 105.

**How it showed.** All the keepers were away for 6 s. Nine of those seconds still waited on the origin's disk 35 s later.

**Cause.** Orphans filled the origin's upload, so the archive had only its floor of 3%. Three copies of nine seconds need over twice that in 35 s.

**Fix.** None yet. An origin could keep a slot from climbers while seconds wait. The sweep accepts this one violation in this one schedule, for up to 15 seconds and no file.

**What did not work.** Uploading one second at a time, and not four, left eight. A floor of 10% left none, but viewers lost 305 chunks in place of 217.

**Test.** TestAFullOriginArchivesWhatWaitsOnItsDisk is expected to fail.
