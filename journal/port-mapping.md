# Port mapping

## The problem

A forwarded port turns a home peer into one that anybody can dial. Asking for it means following addresses that devices on the home network hand out, and testing it means never touching a real router. Nothing here was timed; the choices come from reading the libraries.

| Choice | Taken | Left, and why |
| --- | --- | --- |
| Discovery | One SSDP search; only a description and control address on the default gateway is followed | goupnp's `New...Clients` calls fetch whatever address any device answers with, and take a 2 s search for each of three service types |
| Order | PCP, NAT-PMP, then UPnP | All at once could leave several mappings. Silence costs 1 s for each of the first two, off the path of the join |
| Lease | 10 minutes, renewed at half of what was granted | An hour or two is usual, but a crash leaves the port open for that long |
| PCP | About 110 lines of our own, for the one request that is needed | A search found C and Rust clients, but no Go library for PCP alone. Tailscale's port mapper speaks it, but comes with all of Tailscale's module |
| A router that restarts | Every 30 s the request is repeated (PCP, NAT-PMP), or the entry is read and added if missing (UPnP). After a UPnP error the service is searched for again | The epoch in an answer only says to repeat the request, which has just been done. Listening for announcements needs another open port, and UPnP has no epoch. Before, a mapping stayed lost for up to 5 minutes |
| A failed renewal | The mapping is kept and retried until its lease ends or the gateway changes | Deleting it at the first failure turned one lost answer into a closed port |
| Belief | The mapped address is advertised only after a stranger's datagram has come through it | A router can grant a mapping that the computer's firewall or the provider still blocks |
| UPnP refusals | 718, 728, 729: another port, or delete and add if the entry is our own. 402, 725: a permanent lease. 724, 727: the inside port | 727 asks for a wildcard outside port, which would forward every UDP port to the computer. If the inside port is refused too, there is no mapping |
| A private or special-purpose outside address | The mapping is removed and not reported | Behind a second NAT it opens nothing |
| A port that is taken | Try random ones, and never delete a mapping that was not granted to us | |

## Testing

Each test runs in a copy of the test process with an empty network namespace, and refuses to go on if that has any route. Its one link leads to a second namespace, which holds a fake router and no other link. So the real gateway lookup, multicast search and SOAP calls all run, and can reach nothing else. No real router has been tried.
