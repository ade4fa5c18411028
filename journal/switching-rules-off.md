# Switching each rule of the tree off

The problem: the tree has many rules, and a rule that helps in no scenario should be deleted. The transcripts show that each
rule does what it says. They do not show that it is worth having.

Each of 189 edits in `internal/tree/transcripts/switches.txt` was built into the simulator, at f3ea85b.
Each build played ten scenarios on seed 1, most at half their size, and 200 random schedules without the archive. A figure counted
as worse if it was 10% above the median of all builds, and well outside their usual spread.

| Result | Edits |
| --- | --- |
| Some loss, lag, join time, number of moves or violation was worse | 75 |
| The runs changed, but no more than any change makes them | 105 |
| Every figure was identical | 9 |

Eight of the nine are for events that none of these runs has: sleep, a raised upload limit, the end of the show, a forged or
outdated answer, a flood of dials and an impossible summary. They stay. The ninth is `serve-no-climber-while-late`, which never
decided anything.

No rule has been deleted yet. One seed cannot show that any of the 105 is useless, because many are for faults that come a few times
in 10,000 schedules. The next step is to play those edits on several thousand schedules, with and without `--lines`, and to delete
the rules that still make no difference, together with the ninth above.
