# A mirror listed versions that it then said were not there

**Found by** an outside test of the operator's tools.

**How it showed.** A watched log had 1,100 versions. The folder listed them all, and 100 answered 404. So rclone failed on every run, and removed no withdrawn file.

**Cause.** A request for a file looked only at the first page of that name's versions.

**Fix.** If the name is not on that page and there are more, it is looked up in the folder's whole list, which is where it came from.
Reading all the name's pages instead would also read every file in a folder of that name.

**Test.** TestAMirrorServesANameThatHasMoreVersionsThanAPage. It writes the entries itself: one `add` of 1,001 versions of a name had not ended after 10 minutes on a busy machine.

**Cost.** A request for such a version reads the folder up to it.
