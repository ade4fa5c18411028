# Bounds on the simulator's excuses, and what they showed

Several tests of the simulator passed whatever else went wrong in their runs. This entry says what they demand now. All figures are simulated.

| Check | What it demands now | What that showed |
| --- | --- | --- |
| Searches over seeds | Any violation fails the test, unless it is the one sought or the test names it as known. Runs are judged in the order of their seeds. | Schedule 70905 leaves an archived second out of the replay on 3 of 40 seeds. It is the first after a reopening, and the cause was not traced. |
| Promise 4 | Three sweeps that did not judge it now do. | Nothing with one picture. With both, `--backup` 23 breaks it. |
| Some picture within 15 s, where the small one fits everybody | At most 1 schedule in 50 fails. | 3 of 340 do. |
| Claims about places, with both pictures | The same limits | `few-liars`, `sagging-relays` and `failover` miss theirs. Each is an expected failure with a bound. |
| `few-liars` | Up to 24 seeds | Seeds 4 and 14 lose 3 and 5 chunks. |
| People who are called unheard | At most 1 reading in 1,000 needs that excuse, and for 5 s on end. | 5 of 339,821 do, for 0.9 s. |
| Evictions that cost a second | At most 20 in 200 schedules with one picture, and 48 in 340 with both | 13 and 34 |
| Senders beside the parent | They count for 5 s on end. | One viewer in `--lines` 76 draws on several for 10 s. |
| The plan | It is within 2% of the crowd, where it was 4%. | One crowd is off by 2.2%. |
| `weak-first`, `crowd` and `public` | No violation, and only the named misses, within bounds | The last two were not played. Their bounds come from earlier runs. |
| `origin-sags` at 0.07 of its size, and `crowd-lab` | All their limits | They meet them. `link-servers-lost` at 0.04 has one server left, and loses 0.65% for a limit of 0.05%, so it is still not played. |

## Traces of promise 4

Of the `--lines` schedules 1 to 1,000 with both pictures, 18 have `lost-to-joiner` and 4 have `sent-away`. These were traced.

| Schedules | What happens |
| --- | --- |
| 111, 252, 975 | A queue in the *parent's* uplink makes a viewer call its 50 Mbps line narrow. It then leaves the small tree, or joins it late. In 252 an evicted viewer stays without the full picture while a joiner that brings room gets in. |
| 131 | The origin is throttled. Its child blames its own line and rests for 16 s, though its small picture stops because that parent has nothing. |
| 93 | A screen that was kept off a shared line comes back as a joiner. |
| 105 plain, 131 | A late viewer asks many peers at once that have nothing newer. Each answer adds 2 s to its pause, so it asks nobody for 10 to 20 s. |

Three cures were tried on 159 hard schedules, with another seed for the network. None was taken.

| Cure | Runs that changed | Full chunks lost in those | Dark seconds |
| --- | --- | --- | --- |
| The pause after requests in vain lasts at most 2 s. | 71 | 6,077 became 6,104 | 2,197 became 2,166 |
| A starved small picture is no reason to rest, and a screen that has played comes back as an orphan. | 2 | 872 became 769 | 536 became 557 |

The last two did not clear schedules 93 and 131 either. The false guess of a narrow line is the next thing to try.
