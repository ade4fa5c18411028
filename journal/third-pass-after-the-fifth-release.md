# The third pass over the fifth release's bugs

This goes on from [the second pass](second-pass-after-the-fifth-release.md), and was meant for the old rows that two passes had left.
Each fix has its own [entry](bugs/README.md), with its test and cost.

## By group

| Group | Fixed | Open, after an attempt or a proof | No new attempt |
| --- | --- | --- | --- |
| Closing | An old copy's show. An end after the closing. Debts of a card that is away, of many unfinished runs, and at an upgrade. Slow retiring. | A debt that was heard only while the keepers were cut off | Cards that are swapped during a run |
| Restores and backups | The false doubt after `--reopen`. An origin that moves back, or whose clock is set back. Old secrets from the origin's own computer. An end that nobody else has. Two origins with `--backup`. A returning origin that called the whole show off air. | A snapshot with memory whose clock is never set. Old secrets after a snapshot with no peer. "Ended" in a split, which is now called unsure. | |
| Mirrors and `get` | A list that breaks off. Two runs in one folder. Names that differ in case or Unicode form. Two lying keepers, for a list of all files. | Lying keepers and filtered lists. A correction in another case. | The folder for copies |
| Keepers | False halves. A keeper that counted twice. A backup with no keepers. | | Promise 3's unreachable holders and slow last holder, and one home as two hosts |
| Secrets and guards | Packed files that cannot be searched. Lists in `--exclude`. A body that never comes. | | A peer can aim handshakes into an IPv6 home. |
| Senders and the replay | A stand-in's keyframe. Cuts after a clock is set. The small side of a split. Two reopenings. Sound with no picture and a killed sender's first pictures are kept on the disk, and not archived. Repeats and unchecked dates are named, with exit status 1. | Video on the far side of a split after an end. Dates from before a clock was set. | The readers' rules for clocks. A cut's judgement after a restart with the clock set back. Two reopenings if the first origin never returns. |
| Figures | Seconds that were called lost, though a sender had them | Dark time, which the report now calls a lower bound | Large miscounts with two origins |
| Players and pages | Gateways' numbers. ffmpeg 6 with no cache. The replay on a lossy line. | ffmpeg 6 behind a cache. A long exposure in mpv. A reload's place. | Three limits of players |
| The tree | A second that was played twice. "Live" behind a gap of the small picture. | [Five fixes were undone](fixes-that-dealt-the-seeds-anew.md), so promise 4 and `--upload` are no better. Trying TCP where UDP is throttled cost open relays their slots, and was undone. | A takeover's lost seconds, the queue's fairness and the large sweeps |

The largest costs are these. After a break of over 30 s with no backup, mirrors, `publish` and `close` wait for `vouch`. A restored origin refuses its old secrets even from its own computer.
An end or a reopening answers 507 until a known backup or keeper has it. A gateway's playlist begins anew at a takeover, which costs VLC 1.2 to 4.2 s, where it lost 1.1 s.

## The testers

Three testers found 23 bugs. The worst was that an origin which had been off since an earlier end called the whole later show off air.
Five more read and attacked the fixes, and made 28 finds, of which 21 were regressions of this pass. One of the others let `rclone sync` empty a mirror, as at the release.
The mends of the last three testers' finds, and the fix for two reopenings, had no further tester.

Somebody who wrote no fix checked the clients' record at ff9f3046, after the last fix, against 142 of the 237 promises. No run of eight lost confirmed data or gave wrong bytes, and six were right.
In one, [the replay lacked a played second](bugs/run-that-begins-unseen.md). In another, on an overloaded machine, a viewer wrongly said `slow-line` for 21 s. That is not traced.
That checker has four rules that its author narrowed after false alarms. Its second reader found each weaker than its promise, and saw none hide a fault.

Two more loads that a developer ran on an overloaded machine broke a rule each, and are not traced. Nor are two late reports in the simulator, `--backup` 5200255 and 5200571.

## The checks

- **The small picture across a takeover.** The shortage behind entry peers now judges it. With no excuse, 2 of 4 runs lost the one small chunk that the dying origin had not made. So the two chunks before its death are left out, and 10 of 10 runs passed.
  A backup cannot sign that chunk, since the first origin may only be cut off, and one number would then have two contents.
- **Large tests.** Every run now has the field site's long drops, the dropped telescope with a backup, and the rehearsal. That adds three minutes.
  `TestTheQueueIsCountedInARush` passed its ten seeds in 18 minutes, which is too long for every run. The like test with failing servers was stopped unfinished after 30 minutes.
- **Excuses of `sent-away`.** Without the one for large audiences, `crowd-small` seed 1 has two evictions beside a free slot, and neither costs a second. That excuse stays.
  The other two went in the first pass.
- The smaller cuts of seeds, the simulator's rate of handshakes and the whole crowds were not reached.

## Tests and checkers that changed

Testers who had not written them read most of these changes.

These are looser or narrower, because the product now refuses or waits.

- The test of old station files vouches first. About seven tests of restored origins take the operator's step, and `startPair` waits for the backup's hold to end.
- The independent check uses the token that each start prints. It demands that an end in a split with no keepers is not confirmed, and still holds.
- Three files of the archive's restart tests count their breaks as brief. `rollBackAfter` lets two ticks pass.
- A test's damaged frame is added with `--include-unsearched`, and a ZIP file that is cut short may be refused.
- Six tests of gateways allow a leap or a refusal at a takeover or in a split. The replay's expected failure under loss moved from 200 to 400 ms, and 200 ms is asserted.

These were expected failures, and now assert less than their old sentences. Three tests of sound and first pictures accept files on the disk. Those of repeats and of an unchecked clock accept a name with exit status 1.
The reopening with a wrong clock has 50 seeds, where its search had 200.

`TestATelescopeIsNotPassedOverWhileACutToItIsDatedInTheFuture` went with its rule. Four ends or reopenings now expect 507, one viewer of 13 counts as a side of a split, and mirrors expect the marks for case.
The tests of 500 players and of a program that feeds browsers run alone. The first had failed in 2 of about 13 runs under load, and passed 15 of 15 at a load of 20.

Many new tests of the origin, the replay and the gateways were not run against the old code.

## The outside scripts

At ff9f3046 the whole test run passed. So did 171 of the 175 outside scripts that finished, of ten folders. Three more were stopped for want of time, and three could not tell because of the 507 below.
`tree/weak-screen-holds-building-back` failed in 4 of 5 runs, and in 2 of 4 from before this pass. So that bug is not wholly fixed, and the rest is not traced.

The others ran on builds from before the last fixes. All of `send`, `record`, `keepers`, `suspects`, `guards`, `live`, `clients` and `networks` passed, and `send/faults` passed ten seeds.
Of `ops` and `operator`, 45 of 49 passed. One failure was a regression, which is mended. The others are `close-forgets-absent-origins-seconds`, `reopening-undone` and `stale-end-at-backup`, which pass once they take 507 for an end that is in effect.

The rare failure of `tree/joiners-on-one-line-darken-watchers` seems to be its rig's, whose bridge changes its hardware address. With a fixed one it passed 9 of 9 runs, on a build that had the undone fixes. The release passes it then too, though its later viewers go dark.
