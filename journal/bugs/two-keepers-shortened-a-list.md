# Two keepers together could leave a file out of a list

**Found by** the threat model.

**How it showed.** Two keepers on different hosts left the same entry out of their answers, and the list passed for whole.

**Cause.** The signed logs were checked for holes only where no second host agreed. The origin is asked only for what lies beyond that, so it did not help either.

**Fix.** A search for all files gets every entry of the logs that have files, so it now checks those for holes. For each log that it did not get, it asks for one signed entry, which must be a chunk. A hole is filled from another peer, or the list says that it may be short.

**Test.** TestTwoKeepersTogetherCannotLeaveAFileOutOfAListOfAllFiles

**Cost.** One more round trip for such a list, if there has been a show.

**What is left.** A filtered list or a page has holes by its nature. The only proof that today's logs offer is to read them whole, which is up to 32 MB before a browser could show its first page, and more than a reader keeps for a larger archive.
A cure needs the origin to sign an index by name, which is a new format, and would not cover archives that are already closed.
