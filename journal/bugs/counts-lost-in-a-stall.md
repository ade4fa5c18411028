# The console lost the counts of viewers whose line had stalled

**Found by** the scenario `long-stalls`, in which every line freezes for up to 4 s about twice a minute.

**How it showed.** The console showed 945 watching when 995 to 999 were, and 40 of 311 readings were over 2% too low.

**Cause.** It had been thought that the counts only came too late. A print of each second's sum showed that 2% never came at all.
A viewer that is cut off sends its counts straight to the origin, and repeated them only while it stayed cut off. When a stall ends, all that it held leaves at once, and the modem drops most of it.

**Fix.** The viewer goes on repeating those counts until they are too old to show. The origin already counted each batch only once.

**Test.** TestCountsThatWereLostInAStallStillReachTheOrigin.

**Cost.** Up to five small datagrams to the origin from a viewer that has been cut off.

**What is left.** On seeds 7 to 9, with this rule alone, 1, 2 and 0 readings are wrong, by at most 2.4%. A large relay that stalls holds its branch's counts for up to 4 s, and the oldest second on show is 3.9 to 4.9 s old.

| Also tried, with 500 viewers | Counted after 4 s and after 5 s |
| --- | --- |
| The fix alone | 495.7 and 497.1 |
| Repeating the counts to a parent that is being left, repeating at once, and reporting sooner for a large branch | 495.7 and 497.9. Not kept. |
