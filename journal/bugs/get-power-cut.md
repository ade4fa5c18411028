# A power cut left files that `get` had reported empty

**Found by** an outside test of the archive, which shut an ext4 drive down 8 s after `get` had exited. A rerun then refused the empty files.

**Cause.** A file was renamed without being synced.

**Fix.** `get` syncs the bytes, renames the file, and syncs its folder before it reports it. New folders and an edition's list are synced too.

**Test.** TestAFileIsOnTheDiskBeforeItIsNamedAndNamedBeforeItIsReported. **Cost:** two syncs for each file, so 1,000 files of 2 kB took 2.8 s in place of 1.9 s. A spinning disk will lose more.
