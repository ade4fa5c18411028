# A cut to a telescope that had slowed to under half speed was never made

**Found by** an outside test of the fixes to the origins. It came with the fix for a cut that aired a backlog.

**How it showed.** A camera that was stamped as 10 pictures a second slowed to 4. A cut to it was accepted, and 40 s later the other telescope was still on air.

**Cause.** A keyframe that comes far later than its timestamp says was taken for the first of a backlog after a stall, and a cut passes over those. Every keyframe of such a camera comes that late.

**Fix.** It counts as a stall only if the keyframe before it was not overdue too.

**Test.** TestACutToATelescopeThatHasSlowedDownIsMade.

**Cost.** If a line stalls in two keyframe intervals running, a waiting cut can fall on the start of the backlog. Those pictures have their true dates.
