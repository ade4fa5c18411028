# The replay leaves out a second that only the earlier run has

**Found by** the independent check of clients' records, in one run. **It is still open, and no fix was tried.**

**How it showed.** On an overloaded machine, chunks waited a minute for keepers, and both origins then lost their disks. So both runs had holes around a takeover.
A second that 25 viewers had played was archived and could be fetched, and the replay did not have it.

**Cause.** `archived.Show` makes one cut between two runs. After the cut it takes nothing from the earlier run, even where the later one has a hole.

**Test.** TestTheShowFillsAHoleInTheLaterRunFromTheEarlier is expected to fail.
