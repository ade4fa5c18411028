# Relays took more children than their upload feeds

**Found by** the simulator's rule `relay-overbooked`, which failed no run. It showed in 78 of 1,000 schedules with two origins, and in 46 of 1,000 with one.

| Cause | Fix |
| --- | --- |
| The acting origin gave the stronger one a slot that it did not have. | The stronger origin takes a child's place, and adopts that child. |
| A child counted as leaving for a newcomer that had already failed, until the next round. | It counts again before each answer. |
| An orphan evicted such a newcomer, which freed nothing. | A child that is taking another's place is not evicted. |
| A leaf on credit gave way to a relay, and its credit went with it. | It gives way only if the rest still fit. |
| A relay lent a slot on a bulletin that it could not pass on. | The bulletin that it passes on must say that the tree is full, too. |
| A relay that only suspected another upload on its line ignored a real cut, and a lowered limit, for up to a minute. | It sends away the children that the line or the limit does not feed. |

A relay also took a joiner just after it had refused a viewer in need (`joiner-before-need`), when its two bulletins disagreed. Either one's word that room is short now holds the joiner back.

**Tests.** TestSchedulesThatOnceBrokeARule and the transcript `displace-newcomer-fails`.

**Cost.** None seen. On 500 schedules with two origins, these changes and those for [a small backup](small-backup-longer-faults.md) together took the chunks lost after admission from 2,588 to 2,286.

**A fault of the judge.** It reported `joiner-without-permit` for an origin that had just stood down, because it learnt a node's identity only from its summaries. The simulator now tells it.
