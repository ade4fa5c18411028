# A few hosts could hold every connection

**Found by** a review, which listed it in SECURITY.md.

**How it showed.** Eight hosts could hold all of a program's TCP connections, and three all those for the archive's pieces.
The same three could hold all of a keeper's QUIC connections, which was not listed and is worse, since nothing takes their place.

**Cause.** A host's limit is high, so that a school can get in, and the tables were first come, first served.

**Fix.** `unit.Places` keeps the last part of each table for hosts that have few connections. Filling them now takes 262, 13 and 18 hosts.

**Other options.** Closing an idle connection for a newcomer would raise the number further. But a stranger can keep a connection busy, or stall its handshake,
and a rule that closes connections can be turned against those who are watching.

**Tests.** TestAHundredHostsCannotHoldEveryConnection and TestTenHostsCannotHoldEveryConnection

**Cost.** When a table is two thirds full, or three quarters for viewers on TCP, further clients behind a shared address are refused and go elsewhere.

**A second fix** ends the number 18. When a keeper's table is full, the newest connection of the host with the most gives way to a host that has at least two fewer.
That cannot be turned against anybody: no host loses its last connection, the origin loses none, and a fetcher goes on from the part of a piece that it has. It now takes 192 hosts.
TestEighteenHostsCannotHoldEveryConnection fails without it. A handshake that has given way is not counted while it times out, so a flood can cost the memory of 10 s of handshakes.

Two hosts that fetch slowly can still hold all 16 of a keeper's transfers. A keeper cannot tell them from two homes on slow lines, and breaking off the slowest transfer would starve just those. TestTwoSlowHostsCannotHoldEveryTransfer is expected to fail.
