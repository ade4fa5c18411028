# A mirror on a drive that ignores case had one of two frames

**Found by** an outside test of the archive's clients.

**How it showed.** `M31.fits` and `m31.fits` were mirrored to exFAT. rclone and wget each exited with 0, and left one file.

**Cause.** The peer trusted those programs to adapt names to their drive. Neither does so for case.

**Fix.** In a mirror's folder, files and folders whose names differ only in case all get a mark. So do those of an edition, whose `SHA256SUMS` in a mirror has the same names. `verify --dir` knows the mark.
Marking only the later name would need one pass over the list, but then a plain name could pass from one file to another with no new date.

**Tests.** TestAMirrorHasBothOfTwoNamesThatDifferOnlyInCase, TestOnlyNamesThatDifferInCaseAreMarked and TestAnEditionsCopyKeepsCasesApartAndNeedsItsList. TestMirrorsAndTheZIPNameFilesAsGetDoes now expects the marks.

**Cost.** Each folder's list is read twice. Mirrors on Linux fetch such files once more, under the marked names.

[A correction in another case](correction-in-another-case.md) was mended later.

**What a test of this fix found.** A mirror that deletes nothing kept an old version in the unmarked folder, and `verify --dir` passed it. That now fails, as TestAnOldVersionBesideAMarkedFolderFails shows. The old folder still stays until its owner deletes it.
An edition's files gave 404 under their own names, and now answer at both. Each marked file took a look through its whole folder, and is now looked up by its name.
A second test found a file missing whose real name was another's marked one. Such a name is marked too, as TestANameThatLooksLikeAnothersMarkIsMarkedToo shows. `verify --dir` then wrongly fails it, which is safe.
