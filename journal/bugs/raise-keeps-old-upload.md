# After a raise of the rate, homes kept an upload figure that the old rate had capped

**Found by** an outside test of the live tree, on real processes.

**How it showed.** A show began at 100 kbps and went to 2 Mbps. Homes with 20 Mbps stayed at 1.9 Mbps and no slots, and 13 of 18 viewers lost the stream for good.

**Cause.** A measurement stops at about 16 slots of the present rate, and was never repeated.

**Fix.** A figure that was near that cap is taken again when the cap rises.

**Tests.** The transcript `measure-after-raise`.

**Cost.** Children wait for one measurement after a raise.
