# Screens that had failed to reach each other never tried again

**Found by** a review of the buildings.

**How it showed.** 24 screens were on a network that kept them apart. A minute after it was opened, the line still carried a copy for nearly each.

**Cause.** A screen that had failed twelve times took every lone neighbour for a stranger, and left each alone for up to 20 minutes. Only a success reset that.

**Fix.** A screen that has made no call for 30 s makes one, whatever has failed. It takes a place from any neighbour that it hears, unless that one has failed it as a parent. In 8 simulated runs the line carried one copy within a minute.

**Test.** TestScreensShareOnceTheirNetworkAllowsIt.

**Cost.** Among 50 strangers at a carrier's address, the directory has 9 messages a minute for each, where it had 2.6. The 30 s grow with the audience, as the time between visits does.
