# In a rush, joiners waited 10 s beside a server with hundreds of free slots

**Found by** the simulator, when a change dealt a passing seed anew.

**How it showed.** With 400 phones in 5 s, the slowest 1% waited about 10 s for a picture, on seven seeds of eight.

**Cause.** A desk counts the permits that it has handed out against a relay's next batch, until the batch shrinks by those who arrived. A server passes on only as many permits as are wanted, so its batch never shrank, and the desk ran dry for as long as the rush lasted.

**Fix.** Joiners on their way are first counted against a quarter of the server's room beyond the batch. The slowest 1% now join within 4.1 s on all eight seeds.

**What did not work.** Moving the server to another introducer than the origin, and more patience with a late slice of the small picture, both changed nothing.

**Test.** TestAServersPermitsLastThroughARush.
