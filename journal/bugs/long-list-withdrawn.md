# `ls` of a large withdrawn folder exited with 0

**Found by** a trial of the operator's tools, as a suspicion. For a folder of over 20,000 files that had all been withdrawn, `ls` said only that no item matched. For a smaller one it gives the reason and exits with 1.

**Cause.** A long list is taken in pages, which leave withdrawn files out, and names were checked only against a list in memory.

**Fix.** If the first page is empty, `ls` searches as it does for a short list.

**Test.** TestALongListOfAWithdrawnFolderFailsAsAShortOneDoes. **Cost:** one more call for a long list, and the withdrawn files are held in memory.
