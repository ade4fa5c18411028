# Two origins fell out of step again after the Backup card said "ready"

**Found by** an outside test of takeovers, with keyframes 2.5 s apart. One takeover in six lost 2.5 s.

**Cause.** Until their first common [anchor](origins-cut-out-of-phase.md), two origins have different debts. Their chunks can still agree for a while, which the card took for being in step.
With keyframes 2 to 4 s apart, most were marked, and a mark is an anchor only if there has been none for 4 s. At 3.7 s the first anchor came after 41 s on average.

**Fix.** While there are two origins, every keyframe that comes over 2 s after the last is an anchor.

| Keyframes apart | Connections that fell out of step, of 100 | Mean wait until in step for good | Now | Chunks a second, before and now |
| --- | --- | --- | --- | --- |
| 2.1 s | 81 | 2.8 s | 0, and 2.1 s | 0.96, 0.96 |
| 2.4 s | 17 | 8.6 s | 0, and 2.4 s | 1.03, 1.25 |
| 3.5 s | 86 | 23 s | 0, and 3.5 s | 1.00, 0.87 |

**Cost.** With two origins and such keyframes there are up to a quarter more chunks than seconds.

**Test.** TestTwoOriginsCutAlikeFromTheSecondOfRareKeyframes. Of its 124 patterns, 118 failed before.

**Keyframes under 2 s apart.** There the card can still say "ready" and take it back. On real processes it did so for 2 of 6 backups that connected late, and was steady for the other 77 s or more once an anchor had come.
It is true while it says so: five takeovers in such moments lost no picture, and one of two in the moments between lost 7. So it was left. Waiting for an anchor would keep a still picture, which may have none, from ever being ready.
