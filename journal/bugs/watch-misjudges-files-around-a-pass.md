# A watch took a scratch file for a frame, and a frame for a scratch file

**Found by** a separate check of the fix that [keeps a watch scanning while it adds](watch-blind-during-a-pass.md). Both faults were older than that fix.

**How it showed.** A file that lived for 3 s around the start of a long upload was called failed. A frame that lay there for 30 s, and went 2 s after the upload, was called skipped, and the watch exited with 0.

**Cause.** Nobody looked at a waiting file during a pass, so the whole pass counted as its life. And the first scan after a pass dated the lookout's arrivals anew.

**Fix.** The lookout answers for every file that waits and is not being added, and the next scan keeps its dates. So a frame that has been quiet during a pass is added right after it.

**Test.** TestAWatchJudgesAFileThatGoesByItsOwnLifeWhereverAPassFalls. A first version on the real clock failed once in 15 loaded runs. There is no cost.
