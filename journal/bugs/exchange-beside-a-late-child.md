# A relay displaced a child while one was late

**Found by** a review of TestTotalsOverSchedulesWithHomeLines, which excused a `lost-to-joiner` in seed 191. **The kind is narrowed, and still open.**

**How it showed.** In 6 of 1,000 schedules of `umbra-lab random --lines`, a viewer lost chunks while a joiner was let in. Five were traced, and no two had quite the same cause.
In each a viewer had been seconds late for a while, with no time in hand for a move. In two, its relay then began an exchange of places, which needs one more feed for a moment.

**Fix** (`catchingUp` in `internal/tree/downstream/children.go`). In the 20 s for which a relay keeps its slots for [a late child](joiner-beside-a-late-child.md), it also lets no climber or displaced peer take a child's place. A joiner that brings room still may.

| Rule, on seeds 1 to 1,000 | With `lost-to-joiner` | Lost after admission | Played |
| --- | --- | --- | --- |
| None | 6 | 4,660 | 1,617,055 |
| The child that gives way gets only a second of its backlog first | 8 | 4,619 | 1,616,850 |
| A joiner with one slot takes no place at a relay that is overbooked or has a late child | 5 | 4,685 | 1,616,858 |
| **No exchange for rank beside a late child** | **3** | 4,672 | 1,616,654 |
| None, on the fresh seeds 1,001 to 2,000 | 3 | 3,913 | 1,655,522 |
| **The same rule on those** | **2** | 3,603 | 1,656,757 |

A fall from 9 to 5 is within chance, and the rule changes a fifth of the runs. Seed 191 passes because its run takes another course: its own cause, a late leaf's backlog at an origin with two slots, is not mended.
Schedules with another violation went from 1 to 2. The new one is a `tree-misreported`, in seed 1662.

**Tests.** The transcript `late-child-stops-displacing`. The totals test excuses no seed any more.

**Cost.** While room is short, a better relay can wait 20 s longer to climb past one with a late child. Depth and lag in `thin`, `just-enough` and `shortage` did not change.

**What is left.** TestNoViewerOnAPoorLineLosesToAJoiner still shows the kind. In seed 312, a peer that has not yet played but already has a child displaces a viewer, with no trial.
