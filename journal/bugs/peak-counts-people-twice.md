# The keys of the report's `peak` no longer added up to the audience

**Found by** an outside check of the whole system, whose script adds them up.

**How it showed.** With viewers who saved data, that sum was more than the people who had ever watched.

**Cause.** A fix to the charts put `small_by_need` into `peak`. Those people are in `small` too.

**Fix.** The figure stands beside `peak`, as `peak_by_need`. The stored records are as they were.

**Test.** TestTheKeysOfAPeakAddUpToTheAudience.
