# Fixes to the tree that were undone

Five fixes were undone together, because TestRandomSchedulesWithBothPictures failed with them and there was no time to find which was to blame:

- [A forced move that never ends](bugs/forced-move-never-ends.md)
- [A silence that counts as a full line](bugs/silence-counts-as-a-full-line.md)
- [A losing viewer that stops holding joiners](bugs/losing-viewer-stops-holding-joiners.md)
- [A stall that uses up a search](bugs/stall-uses-up-a-search.md)
- [A rush that passes `--upload`](bugs/rush-passes-upload.md)

They are [back now](#how-they-came-back).

| Of 340 schedules with both pictures | Without them | With them | Limit |
| --- | --- | --- | --- |
| With a tolerated violation | 10 | 5 | 11 |
| With `tree-misreported` | 1 | 0 | |
| With `left-unarchived` | 0 | 1 | 0 |
| Evictions that cost a second | 33 | 50 | 48 |
| Full chunks lost after admission | 4,769 | 4,807 | |
| Seconds in neither picture | 3,877 | 4,050 | |

The schedule with `left-unarchived` is 105, whose [full origin](bugs/full-origin-leaves-seconds-waiting.md) is a known issue. With both pictures it ends with 8 items unarchived either way, and the checker objects only with the fix for forced moves.
So that bug should be fixed first, or any change to the tree may fail there.

The rise in evictions is not traced. Try without the limit on `--upload` first, since that slows a small origin's catching up, and dealt 3 of 10 schedules with poor lines anew.

TestARushOnNarrowDownloadsFindsTheRoom is as near its limit. Its seed loses 19% where 20% is allowed, and six seeds lose from 0.5% to 23%.

## How they came back

None of the five was to blame. Most costly evictions came from [an origin that granted what it could not keep](bugs/origin-grants-what-it-cannot-keep.md), and schedule 105 had [a second cause](bugs/full-origin-leaves-seconds-waiting.md).
The narrow rush waited for [the origin to measure its joiners](bugs/measured-through-narrow-downlinks.md).

The sweep now has 34 evictions that cost a second, and its limit has come down from 48 to 42. It has 7 schedules with a tolerated violation, and 5,203 full chunks lost after admission.

Any change to the tree deals the large runs anew. Each whole pass of the simulator's tests then found a few rare violations of known kinds, in tests that allow none on their seeds.
Each was traced, and gave a fix: [forced moves](bugs/forced-move-tries-a-late-relay.md), [stalls](bugs/stall-uses-up-a-search.md), [requests in vain](bugs/vain-requests-stop-a-search.md) and [overdue trials](bugs/overdue-trial-takes-no-slot.md).
A pass takes over three hours of one core, so allow for several.

Two more rules were tried together on 264 hard runs, and not kept. A joiner that had been held for 3 s gave up its slot, and a viewer that had just skipped went on telling the origin that it was late.
Runs with `lost-to-joiner` went from 9 to 12, and dark seconds after admission from 4,904 to 4,800.
