# Any start may be from an old disk

**The problem.** An origin called its list current if it had [its note](boot-note.md), or a peer that had stayed on. Each alone can be fooled. The note knows nothing of another computer,
and a peer may have been cut off. A mirror then deleted later files, and `publish` did not even wait for that much.

**The invariant.** Lists, editions and the closing wait for the same thing: the note *and* a peer that stayed on, or an origin that has no doubt, or the operator.
The show, its archiving, and stations whose keepers have answered do not wait for it. [The proof](what-an-origin-cannot-know.md#a-rollback-that-looks-like-a-restart) that a rollback equals a restart leaves that refusal open.

| Start | Before | Now |
| --- | --- | --- |
| The origin restarts, or is restored on the same computer, and a keeper stays on | Goes on | Goes on |
| All programs are off together for over 30 s | Went on | Lists wait for `vouch` |
| The origin's computer restarts, or the origin moves, with no backup running | Went on if a keeper stayed on | Lists wait for `vouch` |
| An upgrade from a release without the note, after over a day | Went on | Lists wait for `vouch` |
| The clock is behind the last checkpoint | Any keeper counted as having stayed on | Lists wait for `vouch` |
| A disk that may be old, among only new keepers | New station files worked | No file is taken without `vouch --not-closed` |

On Windows there is no note, so there every start of a single origin is the third row.

**Why 30 s.** At first every restart of all programs needed `vouch`, which held up a plain upgrade. A short gap had been rejected as evidence, since seconds are enough to archive a file.
They no longer are: a run on another computer that goes on the operator's word takes no file in its first 30 s. One that has heard the earlier keepers has left its checkpoint with them.

**Why `--not-closed`.** At first the only way out of the last row was `vouch`. That also lets revoked stations back in and calls a short list current, so it forced a false statement on an operator who only wanted new frames archived.

**What stays, and why.**

- A move back to a computer that stayed on, among keepers that were on but cut off. It equals the first row. Refusing there would need the operator after every crash of the process, and the fault tests kill the origin and then sync and close with nobody at the console.
- A snapshot with the computer's memory equals a pause, so the same holds.
- A snapshot from before the note equals the upgrade itself, after which earlier station files are promised to work, and all programs restart together.
- A clock that is set back by less than the break shortens the break, so a keeper that came that much too late counts. That now matters only in the move back.
- A show on an old copy among new keepers is still archived, though the archive was closed elsewhere. Holding its seconds on one disk until somebody vouches would risk video that cannot be made again.
  A trial held them in the spool whenever a restored origin takes no file. The show was then not archived, and 17 other tests of old and empty disks still passed. It was dropped because an origin that is restored during the event,
  and whose earlier keepers are gone, is in the same state. Its whole show would wait on one disk for the operator, while the open bug leaves a later show on three hosts.
  It was [built after all](bugs/show-archived-after-closing.md), once such an origin needed its operator to take an encoder.

[A later design](only-a-brief-break.md) closes the move back, the upgrade and the clock.
