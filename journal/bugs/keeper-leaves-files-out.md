# One dishonest keeper could leave files out of a list

**Found by** a review of the threat model, for pages. Writing the fix showed that an ordinary search had the hole too.

**How it showed.** A page of the Archive, a mirror or a very long `ls` came from the keeper that claimed the most entries, and passed for whole with a file missing. A mirror may then delete its copy.
A keeper that answered a search with "no matches, and I have read to the end" made it find none of 1,500 files, beside two honest keepers.

**Cause.** Entries are signed, but that a page has all of them is only the keeper's word. A search read its middle pages from one keeper, and asked everybody else only for what lay beyond the furthest claim.
It also waited just half a second after the first answer, and an empty page arrives long before a full one.

**Fix.** Nothing is taken on one host's word while a second answers.

- A search keeps its own place in each keeper's catalogue, and reads two to the end. Others, the origin included, are read from where two hosts have got to. The first page has 16 kB, so that leaving things out wins no race.
- A view asks one keeper for each page and another for its digest. The query names the entries that both have, and carries the rest, so honest keepers make the same bytes even while news reaches them in turn.
  If they differ, the origin or a third host decides, and the view goes on without the loser. With nobody to decide, it fails.
- Contacts on different hosts are asked first, so that one host's ports are not compared with each other.

The first version waited for both keepers of a search, and a review showed that one which sent an entry every 4 s made it take 22 minutes. Now a round ends when either has finished, so that a third can take over.
A keeper whose page takes over 5 s, or is not full, is asked only for what the others lack (TestOneSlowKeeperDoesNotHoldASearchUp).

A browser's replay already joined three keepers' lists.

| Option | Verdict |
| --- | --- |
| An index that the origin signs | The only whole fix. But two origins, and each run of one, sign logs of their own, and none knows all the names. Filters and counts would need proofs too. Not built. |
| The reader fetches the whole catalogue | It proves everything, but a page would cost as much as a list of the whole archive. |
| Join two keepers' pages | A file that one has withdrawn looks like one that it hides, and counts cannot be joined. |
| **Compare digests as of the same entries** | Chosen. |

**Tests.** TestOneKeeperCannotLeaveFilesOutOfASearch, TestOneKeeperCannotHideWhatOnlyItAndTheOriginHave, TestOneKeeperCannotAlterAPage, TestHonestKeepersAgreeWhileNewsReachesThemInTurn and
TestACatalogueThatIsAheadMakesTheSamePagesAsOfEarlierHeads. A keeper that answers alone is still believed: TestAKeeperThatAnswersAloneCannotLeaveAFileOut is expected to fail.

**Cost.** A long search downloads its entries twice, and one of over 16 kB takes two more round trips. Two keepers make each page, and it shows the archive as it was when the view began, which on the Archive page is a few seconds ago.
On loopback, `ls` of 24,000 files took 0.7 s before and after, while files were being added.
