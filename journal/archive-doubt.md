# A list is whole only on evidence

These rules were later replaced by [signed checkpoints](archive-checkpoints.md).

The problem: an origin on an empty disk that had met only empty keepers called archived items unknown. A peer counted as caught up after three rounds with anybody, or five alone.

Tests of four cases were written for the whole kind, in `internal/archive/whole_test.go`. Before the change each got a wrong answer with no error, from a client and from the page:

| Case | Wrong answer |
| --- | --- |
| The origin on an empty disk, among new keepers | 1 of 2 items; 404 for the other |
| The same, on a disk from before its first keeper | The same |
| A keeper alone on an old disk | A folder with 1 of its 2 files |
| Two keepers, with no restart, cut off from the origin and the holders | An empty archive |

The third also showed that a search for a folder ended at the first file found.

## The options

- **Wait longer.** A partition can outlast any wait, and every honest restart would pay for it.
- **Hear from all but two keepers before every answer.** With a third of them asleep that never happens.
- **Tell an old disk from its own by the files' identities.** A snapshot keeps those, and each system has others.
- **Inherit it**, which was built. The origin that makes the key is whole. A peer is whole once it is level with one that is, so an ordinary restart costs one exchange. Only when all have restarted does each ask the whole roster. A disk that began empty is marked, since what an island archives would otherwise make it look like a witness.

Only the last was built.

## Where time still decides

Doubt that never ends would make `ls` fail for good after three keepers left with the origin. So each doubt has a limit, of up to 36 hours, and beyond it a short list can pass for whole.

The shortest is one minute, for an origin whose disk knows of no keeper. It was ten at first. But an operator who starts the origin once to see the link, and again for the event, is in just that state, and `ls` would have failed for those ten minutes.

"With the origin" at first meant up to 12 ticks after anybody had heard from it. With twelve swarms on one core, a starved origin went unheard for longer while it still archived, and the fourth case gave its wrong answer in 7 of 96 runs. The bound is now 24 ticks, the silence at which an origin counts as gone. Under the same load none of 96 failed, and the origin was unheard for up to 16 ticks.

## The 13 items of chaos.toml

`chaos.toml` archived 336 of 349 items on every seed. The guess was that a rolled-back origin lost them with its spool. That was wrong. At a quarter of the size they were the chunks of seconds 181, 244 and 290 to 300: one after each restart, while the origin listens for old numbers, and the backlog of its 10 s pause. The origin had read them and dropped them unsigned, so no keeper had them.

They now go to the spool under the numbers of the viewers' gap. In the simulator, at that size and seed 1, that took the count from 333 of 348 to 348. It also took `chunk_archived_s` p99 from 1.7 s to 15.0 s, since a chunk that waited out the pause now counts.
