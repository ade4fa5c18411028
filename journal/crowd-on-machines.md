# The crowd on many machines

**The question.** Do 10,000 real processes, with real browsers among them, agree with the simulator on `crowd`, while machines are cut off and destroyed?
Every figure for a large crowd of phones comes from the simulator. One machine of 32 cores has confirmed it only for the 900 programs of `crowd-lab`, whose servers have under 100 children each.
Those take 7 cores, and a browser takes 0.3, so 10,000 need about 100 cores, and twice that to keep the lab's own delay small.

**The method.** `scenarios/crowd-machines.toml` is a twentieth of `crowd`, with 60 real Chromiums. It ran on 56 virtual machines of 8 cores, and in the simulator with the same list of machines.
Machine 9 vanished in the lab's network at 120 s, and was really destroyed 5 s later. Machine 12 was cut off in the lab's network from 165 to 185 s, since a real cut would silence its checker too.

## The first run

Both sides were built from a tree near 31ac4442.

| | Real processes | Simulator |
| --- | --- | --- |
| Viewers that tried | 16,463 | 16,355 |
| Seconds not at full quality | 0.595 | 0.565 |
| Seconds with no picture | 494 of 1,324,107 | 0 of 1,325,600 |
| First picture, p50 and p99 | 1.67 s, 7.54 s | 1.53 s, 3.83 s |
| Lag, p50 and p99 | 1.34 s, 3.91 s | 1.27 s, 2.59 s |
| Changes of picture a minute | 0.20 | 0.21 |
| Copies for each building, mean and most | 1.04, 1.16 | 1.05, 1.19 |
| Mean depth | 4.01 | 4.04 |
| Room used | 0.751 | 0.794 |
| Refusals for each join | 13.7 | 5.3 |
| The origin's peak of control traffic | 2.39 Mbps | 1.13 Mbps |
| Violations | 16 | 0 |

Until 120 s, with 6,000 running, the numbers on the full picture were within 3% of each other in each 10 s. From then on the lab fell behind, and ended with 9% fewer.
The lab called the run overloaded: the busiest machine was over 85% busy from 120 s on, and 18 machines started processes over 250 ms late.

- Six joiners were told nothing for 20 to 124 s, which is nearly all of the dark seconds. They came between the lab's noticing the lost machine and the end of the early crowds.
  The lab had a bug that fits: it went on starting viewers at a carrier's address that was on the lost machine. That is mended. The run kept no logs to prove it.
- Five more were told late in the last 7 s, and four viewers were over 9 s behind for up to 0.15 s without saying so.
- From 230 s the median lag rose from 1.4 to 3.3 s. The slowest machine's switch was then 10 ms late.

## The second run

It was at 11609b08, on 80 machines, because the first had seemed short of cores. That guess was wrong. No second was dark until 190 s, so the six joiners had been the lab's bug.
Then it collapsed: 5.5% of all seconds were dark, and there were 6,326 violations.

The lab's conductor had fallen behind. For each viewer's status it searched all processes for the one on a host, so its work grew with the square of the crowd.
It then answered the parts' pings late, and their clocks, which followed the last 5 s of answers, went wrong by up to 12 s. Datagrams between machines were due at the wrong times, and the source was late.
The first run had the same fault, with 3.7 s. The search is now one look-up, and a clock keeps its surest exchange.

## The third run, and the answer

It was at 0f592283, on 64 machines, and no clock's doubt passed 5 ms. [Figures](earlier-figures.md#ten-thousand-real-processes-beside-the-simulator) has both sides.

**They agree on who gets which picture, and how soon.** Both meet all the limits of `crowd`. The share of seconds at full quality is 43% against 44%, and the first picture's p99 is 4.1 against 3.7 s.

**They do not agree on the tail of the lag,** whose p99 is 4.0 against 2.4 s, nor on refusals, of which the real joiners had twice as many.
One machine was starved for 43 s, and its datagrams were up to 0.7 s late. The simulator has no such machine, and one run cannot say how much of the difference that explains.

The lab reported nine violations, all within 14 s of the cut's end.

- Four were a bug in the product, which all three runs had shown. `/played` said that the small picture was live up to 5 ms before its first fresh chunk. Simulated time does not pass between two records, so the simulator cannot see that. It is mended.
- In four, a viewer was over 9 s behind for 0.07 to 1.24 s without saying so. In one, "behind" stood for 4.35 s too long. They were not traced. A starved process is known to report late.

The three runs took 190 core-hours.
