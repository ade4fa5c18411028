# `close` shut out the last frames of a watch on a large folder

**Found by** an outside test of the archive at the event's size.

**How it showed.** A station watched a folder of 200,000 archived frames. Ten more were finished, and five seconds later `close` exited with 0. The closed archive had none of the ten.

**Cause.** A watch rested ten times as long as its last scan took, here half a minute, and told the origin all that while that nothing was left. `close` took that for the present.

**Fix.** `close` draws a number, and the origin gives it in each reply to a station's report. The station counts as owing until a scan that began later has examined every file, and then gives the number back.
`close` waits up to a minute for that. It then refuses, and says to stop the watch, which looks once more. `--give-up` skips the wait.

**Test.** TestClosingGoesOnlyByALookThatAStationTakesAfterIt, TestAWatchAnswersTheOriginsRequestOnlyWithALaterLookAtEveryFile, TestAWatchWithNothingLeftLetsTheArchiveClose

**Cost.** With a watch running, `close` takes a few seconds more. The reply to a report has a new form, so a watch of an earlier release must be stopped before `close`.

**Wrong guesses.** An outside test of the fix found two new ways for `close` to fail. A watch still counted as owing during any scan of over a second, and with the shorter rest that was most of the time on a slow share.
Only its first scan and a requested one count now. And the request was not passed to the origin that stands by, which can run a watch of its own.
TestAWatchOwesNothingDuringASlowScanThatNobodyAskedFor and TestAWatchAtTheOriginThatStandsByIsAskedToLookToo show those.
