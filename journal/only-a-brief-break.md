# A computer answers only for a brief break

**The problem.** [The last design](any-start-may-be-old.md) let four things answer for the time in which an origin did not run: a keeper that had stayed on, a roster of under three keepers, an upgrade, and a process that had not restarted.
None is evidence. A run on another computer, among new keepers, leaves no trace in any of them.

**The invariant.** Such a run goes on the operator's word, and takes no file in its first 30 s. So a computer answers for a break of under 30 s, and for no longer one. Then only the other origin or the operator can confirm a list.
A break is any time in which the origin did not run, whether it was stopped or frozen. It is measured by the wall clock and by the computer's uptime, and the longer counts, so setting the clock back hides nothing.

The excuses for an upgrade and for few keepers are gone. A keeper that stayed on still matters within a brief break, where it names the keepers of the other origin or of a lost disk.

| The origin | Lists, `publish` and `close` | Stations |
| --- | --- | --- |
| Restarts within 30 s | Go on | Go on |
| Is off or frozen for longer, while a backup runs | Go on | Go on |
| Is off or frozen for longer, with no backup | Wait for `vouch`, which is new | Go on once the earlier keepers answer |
| Has its clock set forward by over 30 s | Go on once the earlier keepers answer, or wait for `vouch` if it was by over a day | The same |
| Is upgraded after a break of over a day | Wait for `vouch` | Wait for `vouch`, which is new |

The show, its archiving, `ls`, `get` and copying mirrors never wait.

**Options that were rejected.** A longer window costs as long a wait for the first file after each restore, which may come in mid-eclipse.
Keepers could note that the origin's address refused their calls, and so show that they were not cut off. But the other run can have another address.

**What stays.** A snapshot with the computer's memory stops both clocks.

- If the clock is then set, that looks like any correction of a clock, which small computers make at each start. So the earlier keepers' word ends the doubt. That always brings a revocation which was called sure, but not the files of a run that those keepers never met.
- If it is not set, the origin's disk, memory, clocks and messages are those of one whose keepers have all failed. Refusing there would refuse the stations whenever the keepers are replaced, which the archive promises to survive by itself.

At an upgrade there is no earlier reading of the uptime, so the wall clock alone measures that one break. A snapshot from before it passes only if its clock is also set back to within those 30 s.
