# Fixes to the tree that were undone

Five fixes were undone together, because TestRandomSchedulesWithBothPictures failed with them and there was no time to find which was to blame:

- [A forced move that never ends](bugs/forced-move-never-ends.md)
- [A silence that counts as a full line](bugs/silence-counts-as-a-full-line.md)
- [A losing viewer that stops holding joiners](bugs/losing-viewer-stops-holding-joiners.md)
- [A stall that uses up a search](bugs/stall-uses-up-a-search.md)
- [A rush that passes `--upload`](bugs/rush-passes-upload.md)

Reverting the commit that added this file brings them back, each with a test that fails without it.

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
