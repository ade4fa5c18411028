# Going back took the viewer's store for the show

**Found by** outside tests of the page, and by a tester in a browser. The page skipped seconds that the keepers had, or said "Ended" or "missing" of them.
That followed a drop of the line, a sleep through the end, cleared storage, a link that was opened before any keeper was known, and a break of 20 s under "Back 10 seconds".

**Cause.** The player had two answers, a second or none. Four rules turned "no answer yet" into "none": it waited 8 s for the keepers, tried a segment three times and then forgot their list, asked no keeper while it knew of none,
and let its newest second stand for all the time since once the show was no longer live. The store also went on listing seconds that it could not read.

**Fix.** A second is missing only once the keepers have said so, or the broadcast has said that there are none. Until then the page asks every holder again each 2 s, and says why it waits. The four rules are gone.
`no_keepers` in the status tells "none" from "not heard yet". The store forgets what it cannot read, and opens a new database if the browser closes its own. A step back counts a break as nothing.

**Cost.** While keepers are known and none answers, the past stands at a hole in the viewer's store, and at its end after the show, where it used to skip or say "Ended". A step forward passes the hole.
A viewer who plays to the end of an ended show now asks the keepers for their list once.

**Tests.** TestAViewerThatMissedTheEndGetsItFromTheKeepers, TestAPageWhoseStorageIsClearedGetsItsPastFromTheKeepers and TestAStepBackCrossesABreak each failed before the fix.
TestThePlayerWaitsForTheKeepersAndSkipsOnlyWhatTheyLack goes through ten kinds of holder. It uses a new method, so its failure on the old code shows nothing.

Three of the outside scripts had already passed once since peers began to serve the past: those of a hole in the store, a shared link and a drop of 15 s. The rules that they had found were still there.
