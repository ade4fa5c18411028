# A door that closed after the tunnel was up was never noticed

**Found by** an outside test of the operator's tools. After a firewall closed the doors, nothing was archived, and the console showed three forwarding servers.

**Cause.** The origin stopped knocking once a knock had come back.

**Fix.** It knocks at each open door once a second, and five unanswered knocks close it. Knocks are counted, not timed, so that a silent server's door is not called closed on its return.
TestADoorThatClosesLaterIsNoticedAndAvoidedUntilItOpens fails without that.

**Not done.** The simulator does not call `CheckDoors`. Its doors never close, and further datagrams would change what each pinned seed shows.
A door that is closed only for TCP is still not noticed. A call from the origin would blame the server wherever the origin's own network blocks that port.
