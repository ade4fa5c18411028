# Taking the standby or the refuge away

**The problem.** A rule that earns nothing should go. The standby and the refuge were in doubt, and the aim was to play 2,000 seeds and the large crowds without each.

Two builds were made of aeea2c38. In one, `Standby.Seek` returns at once. In the other, `seekRefuge` does, and `Node.refuge` is zero. Ratios are without the rule over with it, as `umbra-lab compare` gives them, with 95% intervals.
The machine was busy, so far fewer seeds were played. None had a part in tuning.

| Without | Schedules | Lost after admission | Dark | Not at full quality |
| --- | --- | --- | --- | --- |
| The standby | 382 of `--lines --servers`, from 7,700,001 | 0.87 (0.72 to 1.05) | 1.24 (0.79 to 1.93) | 1.006 (0.998 to 1.015) |
| The standby | 173 of `--lines`, from 7,800,001 | 0.98 (0.72 to 1.33) | 0.84 (0.46 to 1.53) | 1.004 (0.994 to 1.014) |
| The refuge, which needs servers | The same 382 | 1.25 (0.80 to 1.95) | 0.95 (0.81 to 1.12) | **0.961 (0.950 to 0.972)** |

With both rules, those 382 had 5 violations, counted once for each kind and seed. They had 4 without the standby, and 6 without the refuge. The 173 had 2 either way.
The 382 are those up to 7,700,411 that were played to the end. `--lines --servers` could not make about one schedule in twenty-five, which has since been mended, and a few were cut off.

The crowd is one run of `wifi-crowd-small --scale 0.25 --seed 11`, with 2,000 viewers at once.

| Build | Lost after admission | Dark | Not at full quality | Violations | Origin's control peak, Mbps |
| --- | --- | --- | --- | --- | --- |
| Both rules | 91 | 192 | 24.8% | 6 | 3.14 |
| No standby | 47 | 109 | 24.4% | 1 | 2.68 |
| No refuge | 208 | 96 | 24.9% | 7 | 3.47 |

The standby showed no gain in any of these, but they could not rule out that it saves a quarter of the losses.

## On 2,000 seeds

The same two builds were made of 32825817.

| Without | Schedules | Lost after admission | Dark | Not at full quality | Violations, with the rule and without |
| --- | --- | --- | --- | --- | --- |
| The standby | 2,000 of `--lines`, from 9,300,001 | 1.00 (0.91 to 1.11) | 1.03 (0.90 to 1.18) | **1.005 (1.002 to 1.007)** | 28, 21 |
| The refuge | 2,000 of `--lines --servers`, from 9,400,001 | **1.11 (1.02 to 1.21)** | 0.99 (0.80 to 1.21) | **0.957 (0.953 to 0.960)** | 22, 18 |

The crowd is one whole run of `wifi-crowd-small` on seed 1. Neither build played 200,000.

| Build | Lost after admission | Dark | Not at full quality | Violations |
| --- | --- | --- | --- | --- |
| Both rules | 41 | 3 | 24.2% | 3 |
| No standby | 59 | 22 | 24.8% | 2 |
| No refuge | 139 | 18 | 25.4% | 5 |

**The standby earns little, and stays.** Without it, half a percent more seconds lack full quality, and losses after admission are the same. These runs do not time a repair, which it shortens by a handshake.
A building's heir, the test of a peer's reach, and a TCP viewer's move to a nearer parent use its connection too.

**The refuge is a trade, and stays.** Without it, 4% fewer seconds lack full quality in small audiences, and those who were admitted lose 11% more. The promises come first.
