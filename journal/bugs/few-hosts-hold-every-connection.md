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
