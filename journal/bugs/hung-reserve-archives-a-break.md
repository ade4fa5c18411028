# A hung camera in reserve got pictures of a break archived

**Found by** an outside test of encoders. A camera whose stamps count frames hung before an end, and came back in the break. Its next 5 s were archived as seconds from before the end.

**Cause.** Those pictures had the dates of a hole. They were offered as held up in transit, though it was too soon to say why they were late.

**Fix.** They now wait for the explanation, as the slicer's chunks do. A paused clock shows that they are not of the hole. If none comes, the archive gets both their date and their arrival to judge by.
Passing the delay on without that wait would have set aside the first 2.5 s of every true queue near an end.

**Test.** TestACameraThatHasHungGivesNoPicturesForItsHole

**Cost.** Up to 32 GOPs wait in memory.
