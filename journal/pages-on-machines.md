# Hundreds of real pages beside the simulator

**The question.** Do hundreds of real pages that relay, with locks, churn and a hidden origin, get the full picture as often as the simulator says?
Every figure for phones that relay comes from the simulator's model of a page. The one run of `wifi-lab`, with 30 pages on a busy machine of 32 cores, lost 65% of the full seconds where the simulator lost 31%.
A page takes children only while its processor has time, so that run cannot tell a wrong model from a starved machine. A page needs 0.2 to 0.5 of a core, so 300 need about 100 cores, and twice that to keep them from starving each other.

**The method.** `scenarios/wifi-machines.toml` has the mix of `wifi-crowd` with 300 viewers, of which 288 are real Chromiums. It ran on virtual machines of 8 cores, and in the simulator, all at fbccaf61 with seed 1. The lab cannot yet play viewers who go back, so nobody did.

## The runs

First `wifi-lab` ran on 8 machines. It lost 39% of the full seconds, where the simulator lost 37%. Twenty-four phones fed others, no second was dark, and no promise was broken. So the earlier 65% was the starved machine.

| `wifi-machines` | Simulator | 24 machines | 60 machines |
| --- | --- | --- | --- |
| Seconds not at full quality | 16% | 36% | 25% |
| Full seconds lost after admission | 0 | 813 | 0 |
| Dark seconds, and those after a first picture | 0.07%, 0 | 2.1%, 0.38% | 0.36%, 0 |
| First picture, p50 and p99 | 2.9 s, 11 s | 5.3 s, 37 s | 4.1 s, 14 s |
| Wait for the full picture, p50 | 9 s | 25 s | 19 s |
| Lag, p50 and p99 | 1.38 s, 3.0 s | 2.19 s, 6.5 s | 1.43 s, 4.1 s |
| Room used | 0.80 | 0.62 | 0.72 |
| Overhead | 22% | 33% | 27% |
| Violations | 0 | 19 | 8 |

I had guessed that 24 machines were ample, since the pages used only 85 cores. But the busiest machine was 90% busy throughout, and pages there took fewer children or made them late. So I ran it again on 60.
The lab still called that run overloaded: 19 machines' switches were over 5 ms late. The three runs took 70 core-hours.

## The answer

**Real pages relay as the model says, but the crowd gets the full picture nine points less often.** On 60 machines, 125 phones fed others, none over mobile data, and no stranger learned the origin's address. Nobody who had a picture lost a second, through 80 locks and the loss of a server.

- **The gap is not in what pages offer.** Four in five of those with over 4 Mbps measured at least 91% of their line, and the processor bounded the slots of only 1 or 2 pages in 140.
- **It is in how soon a free slot is filled.** A real page waited 19 s for the full picture, against 9 s. With a third of the crowd replaced each minute, 10 s are about six points. About 30 of 220 slots stood free at pages that were fed, before their small children are counted.
  Why the wait is longer is not traced. A real join includes starting Chromium and real WebRTC handshakes, and the simulator spares a phone's data channel its round trips.
- **So read the simulator's share for a crowd of phones as up to nine points too good,** until a run on machines that keep up shows less.

Four of the eight violations were joiners that were told nothing for 5.3 to 5.7 s, with Chromium's start. In four, a server got under 80% of its stream from the origin.
Those are probably the pages' upload probes, which the switch takes for stream. That is not proved.
