# A server moved below a home viewer, and stayed there

**Found by** an outside test of the tree at its limits.

**How it showed.** With no fault, two servers left the origin and spent 57 of 60 s below a home, with their whole branches. Viewers with no upload took their slots.

**Cause.** When viewers behind symmetric NATs are short of open hosts, others move away from those. `MakeRoom` only made a large branch wait longer, and the climb back is refused while the shortage lasts.

**Fix.** A relay with a declared upload does not make room in the full picture's tree.

**Test.** TestAServerDoesNotMakeRoomByMovingBelowAHome

**Cost.** Viewers that can reach only open hosts have one slot fewer for each server at the origin.

**What is left.** Servers still step down in the small picture's tree, which TestAServerStaysAboveTheViewersInTheSmallPicturesTree shows. Dropping `!n.Small()` from the rule holds them there too.
But that [deals the large runs anew](../fixes-that-dealt-the-seeds-anew.md): TestAFullTreeRecoversFromADrop then had a wrong figure, and two expected failures no longer showed. None of that was traced.
A server that a failure has put below a home also still cannot climb back while the class is short.
