# A Firefox relay took children that it could not feed

**Found by** the developers, who had recorded it as a limit. It was then tried on real processes.

**How it showed.** The stream was 5 Mbps, and Firefox had the origin's only slot and an upload of 40 Mbps. It offered two slots. A program that it admitted played 20 chunks and skipped 13, which breaks promise 4.

**Cause.** Firefox makes RTP packets at a fixed pace, so one connection carries 3.7 Mbps. It keeps a stock of them, so the burst that measures its upload left at once, and showed 17 Mbps.

**Fix.** The carrier is told that its packets are paced. Above 3 Mbps the page then only watches, by the same switch as a user who stops passing the stream on, so it also follows a change of the rate.
In the same trial, the program was queued.

**Test.** TestFirefoxTakesNoChildThatItCannotFeed.

**Cost.** Above 3 Mbps, viewers in Firefox add no room. More tracks would raise the bound, at the cost of processor time for every connection. That was not tried.
