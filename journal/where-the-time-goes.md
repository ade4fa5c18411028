# Where the time goes

**The question.** The job is to bring 200,000 people a picture, and then each second. How long does each step take beside its limit, and who is last?
The simulator plays the whole crowd, but its processes compute in no time. One machine holds 1,000 real ones, whose tree is three hops deep and whose servers have under 100 children.
Only many machines can say whether computing or waiting sets the pace in the largest crowd that the lab can play, which is about 38,000.

## The runs

Both use the tree of ea876b83, which is that of the sixth release. `--worst` prints the phases. Each is one run.

- **Simulated, at full size.** `umbra-lab sim scenarios/crowd.toml --worst`: 200,000 at once and 327,780 in all, three quarters on phones. Seven of 20 servers vanish at the peak. It took 14 minutes and 20 GB on 32 cores.
- **Real, at the largest size that the lab can play.** `crowd-machines` with `--scale 3.5`, without its 60 browsers and its two faults on machines: 34,800 processes at once and 56,825 in all, on 254 virtual machines of 8 cores.
  The lab allows 254 machines and 65,536 hosts. It called the run overloaded, because 113 machines' switches were over 5 ms late. The same scenario was also simulated.

## The table

Times are in seconds. *Tail* is from 90% to the last. A second's way is traced for a sample of about a million, in whichever picture brought it first.

| Phase | Run | Limit | Half | 90% | 99% | Last | Tail | Mean of the first 90%, by what it waited for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start to first picture | 200,000 simulated | 0.5 | 2.63 | 4.17 | 6.25 | 19.6 | 15.4 | Asking and connecting 2.09, queued 0.02, a whole second 0.41 |
| | 34,800 real | 0.5 | 1.73 | 3.24 | 13.4 | 64.4 | 61.2 | Connecting and a whole second 1.68, queued 0.01 |
| | 34,800 simulated | 0.5 | 1.51 | 2.52 | 3.57 | 6.4 | 3.9 | 1.05, 0.01, 0.39 |
| Start to full picture | 200,000 simulated | None: see below | 35.6 | 102 | 148 | 209 | 107 | Queued 32.0, connecting 0.54, a whole second 1.65 |
| | 34,800 real | | 27.0 | 111 | 152 | 204 | 92 | Queued 29.5, the rest 1.29 |
| A second, from its first byte to the screen | 200,000 simulated | 1.18 | 2.32 | 3.23 | 4.50 | 7.99 | 4.8 | Being made 1.00, travelling 0.19, sending, queues and repeats 0.99 |
| | 34,800 real | 1.18 | 2.08 | 3.51 | 6.54 | 8.00 | 4.5 | 1.00, 0.17, 0.92 |
| | 34,800 simulated | 1.18 | 2.15 | 2.72 | 3.38 | 6.20 | 3.5 | 1.00, 0.16, 0.75 |

Those rows count only who finished. Two in three who could take the full picture left, or saw the run end, without it: 160,258 simulated and 28,105 real.
A second that is over 8 s late counts as dark: 0.008% of them at 200,000, 0.80% on the real processes, and none in their simulation.

**How the limits are counted.** The mean round trip is 90 ms. A joiner needs a handshake and a question at an entry peer, and the same at its relay, which is 0.36 s. A small second of 37 kB then takes 0.12 s at 2.5 Mbps.
A second takes 1 s to make. The best tree of these peers is 3.3 hops deep, and a hop costs 45 ms of travel and 9 ms for the last slice at 10 Mbps.
The full picture is limited by upload and not by time: at most 41% of the seconds can have it, and 37.7% did.

## What the real machines did

This is from 220 to 260 s, with the whole crowd there.

| A viewer's process | Share of its time | How it is measured |
| --- | --- | --- |
| Computing | 1.3% of a core, and 22% at the origin | The processes' own counters: 435 cores for 34,800. Over the whole run, that is 0.12 ms for each datagram, at both ends together. |
| Sending | About 62% of all upload, and 97% of the origin's | The seconds played, with the 9.8% of overhead that the switch counted, over the 50 Gbps of the lines |
| On disk | None on the way of a second | The machines' disks were busy for 0.1% of the time. The lab keeps data folders in memory, and this crowd has no keepers. |
| Waiting | The rest | For the next slice from its parent, or for a full slot |

The machines were 36% busy on average, the lab's switch and the tunnels between them included. Their hosts withheld another 17% of the time, over 37% from a tenth of them, and 76% from the worst.

## Why the last were last

| Phase | The slowest 1%, beside the first 90% | Cause |
| --- | --- | --- |
| First picture, simulated | Hardly differ. 29% can reach only open hosts, against 26%. | Connecting takes the last tenth 4.1 s, against 2.1 s. Browsers take twice as long as the programs of the smaller runs. |
| First picture, real | 95% can reach only open hosts, against 21%. | Waiting for others. The last tenth queued for 3 s on average, presumably for a small slot at an open host. |
| Full picture | The last tenth queued for 123 s. Under 1% of those who got it can reach only open hosts, though they are a quarter of the crowd. | There is too little upload, and least at open hosts. |
| A second, simulated | 18% had a fault above them, against 2%. 37% were 7 hops deep or more, against 12%. | The lost servers. The median lag of the full picture rose from 1.6 to 2.7 s, and needed 30 s to return. |
| A second, real | 79% can reach only open hosts, against 22%. 96% were on the small picture, and under 1% had a fault above them. | Probably slow machines under open hosts. See below. |

## What follows

**The machines wait, so the gain is in how they coordinate.** A slice's ten datagrams cost about 1 ms of computing at each hop, of the 2.3 s that a second takes.

1. **The typical second is at twice its limit, and the published lag hides that.** `lag_s` counts only the full picture, whose median is 1.54 s. Three fifths of the seconds are small ones, and bring the median to 2.32 s. Travel explains only 0.19 s. How the other second divides between waiting for a slot's pace, queues and repeats is not measured yet.
2. **The first picture is at five times its limit,** and four fifths of that is asking and connecting.
3. **Open hosts are the scarce thing.** Those who need one are the whole tail on real machines, and almost never get the full picture.
4. **A full tree makes a slow machine everybody's problem.** The real run agreed with its simulation within 6% on the full picture until 160 s. It then ended with 13% fewer on it, six times the refusals for each join, and a median lag of 2.3 to 3.3 s.
   That began 20 s before the servers were lost, so the fault is not the cause. Three servers were seen below home viewers, and the deepest viewer was 26 hops down, against 15.
   The guess is that starved machines made relays late, late viewers searched, and nothing was spare to catch up with. The run kept no logs that could prove it, and the simulator has no slow machines.
   Of its 118 violations, 104 were viewers that were over 9 s behind without saying so, 8 were joiners that were told late, 5 were servers whose stream came from another parent than the one they named, and one "behind" stood for too long.

A wrong guess was that the lab's one conductor would give out first. It used 2 cores, and the origin's counts were right in all 260 readings.
