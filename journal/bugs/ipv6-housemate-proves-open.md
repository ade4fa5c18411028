# A second computer in the same home proved a relay open over IPv6

**Found by** an outside test of the live tree, on real processes.

**How it showed.** A laptop sent a desktop's test, which never crossed the home's firewall. The desktop said `open` for good, and six later viewers stayed queued beside its slots.

**Cause.** Only the peer's own address was no stranger. In IPv6 each computer has its own.

**Fix** (`internal/net/nat/address.go`). No host in the same /64 is a stranger, or an uninvited caller.

**Test.** TestAHousemateOverIPv6IsNoStranger.

**Cost.** Servers that share a /64 cannot test each other. A home with several subnets behind one firewall can still be fooled.
