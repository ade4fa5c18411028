# Sleep, other systems and Firefox

Each of these had been reasoned about and never run. They were tried once, by script, and are not in the test suite.

## A real sleep

Pausing a process is not a sleep: the monotonic clock runs on. So a viewer ran on Linux 6.1 under qemu's software
emulation, with an origin and a second viewer outside, and the guest was suspended to RAM with a wake alarm. Its
monotonic clock moved 0.3 s or less each time.

| Asleep | The first `/status` after waking | Playing again after |
| --- | --- | --- |
| 2 s | `behind` | 2.5 s |
| 19 s | `behind` | 3.0 s |
| 75 s | `behind` | 2.9 s |

The second viewer, which was the sleeper's child before the first sleep, reported no gap. For some seconds after waking, `lag_s`
read about 1.5 s too high: the origin's clock is set from one round trip, and errs only forward.

## arm64 and Windows

[What ran](#what-the-single-runs-covered) worked unchanged, with one exception. Under Wine, `archive get` reported both
`A.fits` and `a.fits` as fetched and kept one, since each found its name free before the other took it. Names with a colon,
as in a time of day, could not be fetched at all. Such names are now changed, and a name is looked at again
just before it is taken.

Under Wine 8 the demo left its temporary folder behind. There `os.RemoveAll` fails in a three-line Go program too.

## Firefox

Firefox 153 needed no change. The page gave the picture's age as 1.2 to 2.9 s while live, through a new resolution and
sound format, rare keyframes, restarts of the origin and the viewer, a gap, a pause and a hidden tab.

## What the single runs covered

The runs under qemu-user 7.2 (Linux arm64) and Wine 8 (Windows amd64) each had an origin fed over RTMP, three keepers and a viewer on
loopback, beside a Linux amd64 viewer. Each played HLS, added and fetched files, and exported the show. The demo ran under Wine too.
Wine 8 lacks two things that Go needs, so it was given `ProcessPrng` in a small DLL, and the program was built with a Go library that
leaves out `SIO_UDP_NETRESET`. Firefox 153 on Linux was taken through the player, with restarts of the encoder, the origin and the
viewer, and through the replay and the console.
