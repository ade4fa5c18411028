# A gateway at its cap served a dead playlist

**Found by** an outside test of players and gateways.

**How it showed.** After it left the stream, it answered 200 with its last playlist for ever, and `/played` last said `live`.

**Cause.** A node that has quit reports no more states.

**Fix.** A peer that rests tells its player that it is behind, unless the broadcast has ended.

**Test.** TestAGatewayAtItsMonthlyCapRefusesItsPlaylist

**Cost.** None.
