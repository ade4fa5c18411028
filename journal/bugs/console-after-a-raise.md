# After a raise of the rate, the console's capacity and lost share were wrong

An outside test of the pages found it with three viewers, of whom two had no room. The console said that the uploads carry all three,
and its lost share swung up to 100% while one played everything.

**Causes.** Everybody who had once been admitted counted as having a place. And a viewer reported a gap of up to 8 s all at once,
so one window of 10 s could hold 17 s of its losses.

**Fix.** Only those who play prove a place. A viewer reports at most one lost second in each second, and carries the rest forward.
A cap at the origin was rejected, because it cannot tell whose seconds were lost.

**Tests.** TestViewersWhoLostTheirPlacesAreNotCalledCarried, and TestNobodyLosesMoreThanTheirOwnShare, where the share reached 0.88 with one of two viewers losing nothing.

**Cost.** A gap takes as long to show in full as it lasted. A viewer that is behind for its own slow line counts as not carried.
