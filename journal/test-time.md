# Where the tests' time goes

**Problem.** `scripts/test` took 23 minutes on 32 cores, and 17 of those were the timed packages, one after another.

All figures are single runs on a virtual machine with 32 cores that others were using, so they are rough.

| Part | Seconds before | Processor time, in core-seconds | What set the pace |
| --- | --- | --- | --- |
| Lint and unit tests | 374 to 450 | 6,200 to 6,900, with compiling | The simulator. Its long tests took turns, and each ended with one seed on one core. |
| `e2e/promises` | 320 | About one core for each of 10 worlds | Clocks |
| `internal/archive` | 177, and 256 to over 370 beside other work | 2,400, of which 920 in the kernel | The race detector's page faults |
| `cmd/umbra-lab` | 156 to 177 | 430 | Clocks, and then 69 s of a test that only simulates |
| `e2e` | 164 | 960 | Clocks |
| `e2e/carriers` | 41 to 71 | 450 | Clocks |

## What each change gained

| Change | Gain |
| --- | --- |
| The race detector writes zeroes to its shadow memory, and does not map it anew (`GORACE`, tried with a threshold of 1 GiB) | Two of the archive's tests took 6.5 s in the kernel in place of 23 s, and 34 s outside it in place of 45 s. |
| Each of the archive's tests has its own process | 108 s for the package, with the row above. In one process, 70% of the time went to `smp_call_function_many_cond`: each first write to a shadow page interrupts every core that runs the process, and waits for any that the host has paused. |
| The simulator's long tests run side by side, with the longest schedules first | The stage's end, with half the cores or more idle, shrank from about 90 s to 60 s. The stage took 390 s and then 370 s, while others used about a quarter of the machine. |
| `TestSimulatorCommands` runs with the unit tests, which also compiles the timed ones | 69 s leave the timed stage. |

The simulator's own profile is flat. Its largest entry is SHA-256, at a quarter of a schedule with an archive, and those hashes are the product's.

## What lost

Running `cmd/umbra-lab` and `e2e/carriers` beside `e2e/promises` would save about 150 s, and on paper needs 17 of the 32 cores (3641db6).
In its one trial the host took 40% of the machine's time, the lab's switch ran 25 ms late, and both packages failed. A quiet machine might pass,
but the tests cannot know that they have one, so the timed packages still take turns.

## A test that failed by chance

A port that `lab/testport` had just tried was sometimes still in use. Another test had forked meanwhile, and a child holds its parent's sockets until it starts its program.
With four goroutines starting programs, 10 of 10 runs of 300 ports met that. The trial now excludes forks, and 12 of 12 pass.

## Running the tests that wait beside those that compute

**Problem.** The whole run had grown to 36 minutes, and the aim was 18. The guess was that three quarters of it only waited for clocks.

Each part now prints its time. This is one run of 7a153019 with an empty build cache, on 32 cores of which the host withheld 10 to 30%.

| Part | Seconds | Core-seconds | Beside |
| --- | --- | --- | --- |
| Lint and unit tests, with all compiling | 430 | 5,900 | The simulator |
| `e2e` | 950 | 4,300 | The simulator, and the next two |
| `internal/archive` | 348 | 2,750 | |
| `e2e/promises` | 365 | 2,350 | |
| The simulator, at the lowest priority | 1,414 | 16,600 | All of the above |
| All of those together | 1,414 | 32,000 | |
| The stage `quiet`, of which `cmd/umbra-lab` is 245 s and the large shows 173 s | 602 | 2,800 | Nothing, though other commands ran for part of it |

**The guess was half wrong.** The timed packages do mostly wait, and none of their tests failed for want of processor time when they ran side by side.
But the machine was then about 90% busy throughout. 32,000 core-seconds are 17 minutes on 32 whole cores, before the tests that need a quiet machine. No order of the same work reaches 18 minutes.

| Option | What it would gain |
| --- | --- |
| The simulator at the lowest priority, and `e2e` beside the archive and the promises (chosen) | The whole run took 34 minutes, and the stages before `quiet` 24. In turn, the same parts would take at least 36, counting the simulator at 32 cores. |
| Simulated time for the archive's tests | Not built. A sample of 90 took 5 core-seconds each, which simulated time would not shorten, and their waiting is now hidden behind `e2e`. |
| A faster simulator, or fewer repeated schedules | Half of all the processor time. TestRandomSchedulesWithBothPictures and TestABriefEndStaysOutOfTheReplayAfterARollback were among the last to end. This is the next step. |
| Running the tests of `e2e` that go one at a time beside the others | About five minutes of `e2e`, but only once the simulator is shorter |

A run beside eight other people's tests, at a load of over 300, failed in over twenty tests of `e2e` and four of the archive. So the overlap has limits, and machines with under 32 cores still take turns.

## Looking for repeated work in the simulator's tests

The sweeps and searches were read for a schedule that is played twice with the same seeds. There was one: two tests each played schedule 70905, with 40 and with 50 seeds.
They now judge the same 50 reports, which saves 40 runs of about 10 core-seconds, or 2% of the simulator's share. The sweeps with and without the small picture share seeds, but not runs.

Two schedules with an archive spent 11% of their time in SHA-256, 9% in polling waiting tasks, and 2% in copying writes that the model of a disk already held.
The poll now compares numbers in place of times, and the copy is gone. Their reports are unchanged, and the gain was not timed.

**This does not bring the 18 minutes nearer.** In the table above, lint, unit tests and `e2e` in turn take 23 minutes, and `quiet` takes 10 after them. A simulator that cost nothing would only leave them more processor.
Those two chains have to shorten first. Whole runs of CI have taken 36, 31 and 31 minutes, and the last of those failed.

## Taking the simulator away from the timed tests again

**Problem.** With the machine 90% busy, a host that withheld half of its time left the timed tests too little, and `nice` means nothing to a host. The aim of 18 minutes was withdrawn.

The simulator now runs beside lint and the unit tests only. The race detector came off `e2e/promises` and `e2e/carriers`, whose programs were never built with it, so races in those two harnesses go unseen.
It stays on the archive's crowd test, where it checks the product's own code. Waiting for the host's steal time to fall before a stage was weighed, and not built: nothing shows that a starved host recovers within minutes.
