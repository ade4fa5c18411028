# Those who are watching come before joiners

The problem: in about one of twelve random schedules with shortages and home lines (`umbra-lab random --lines`), an admitted viewer
lost a chunk to a joiner. Traces of the failing seeds showed these causes:

- A relay that has just started has no slice that an orphan lacks, so it refused orphans and gave its slots to joiners.
  The origin kept only four slots for orphans, and a restarted relay brings more than that.
- A joiner that had been given a parent, but had not played yet, searched again with an orphan's rights.
- Seniority counted from the start of the process, so time in the queue made a joiner older than those who were watching.
- A relay that had cut its upload estimate sent away its weakest child, even if a newer leaf stayed.

All figures are simulated, on seeds 1 to 400. One run differs from the next by chance, so a difference of a few runs means little.

| Option | Runs with `lost-to-joiner` | Losses blamed | Runs with `tree-misreported` |
| --- | --- | --- | --- |
| As before | 35 | 150 | 1 |
| The origin keeps 32 slots while a viewer is cut off, relays wait for refused orphans, the newest leaf goes first, and seniority starts with the first parent | 27 | 83 | 2 |
| Also: orphans' rights start with the first chunk, a viewer far behind counts as cut off, and one that must move may pre-empt | 20 | 39 | 3 |
| Also: a newcomer that loses its parent joins again | 17 | 33 | 3 |
| That, with the slots kept even when room is not short | 18 | 36 | 4 |
| Instead, at most a third of the slots are kept | 16 | 25 | 5 |
| **That, but a viewer that must move does not pre-empt** | 16 | 35 | 2 |

Pre-empting asks two relays at once, and on a narrow downlink their trials crowded out the parent. The bound of a third
limits what a viewer that lies, or that nobody can serve, costs the queue. The price is that joiners wait a little longer:
chunks owed and not played, those of the queued included, rose by 1.7% on these seeds.

On seeds 1001 to 1800, which played no part in the choice, the runs with `lost-to-joiner` fell from 71 to 41. So it is not cured.
These causes were seen among the failures left on the first 400 seeds:

- A relay in a tiny tree finds no stranger to prove that it is open, so viewers behind a symmetric NAT are never sent to it.
- A relay that overloads its uplink sends away a leaf that is already late, and relays that are catching up refuse it.
- Peers that lie about their slots make the origin believe that room is not short.
- A viewer on a narrow downlink, or below one, falls behind without asking the origin.
