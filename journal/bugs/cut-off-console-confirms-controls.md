# An origin that heard nobody confirmed its controls

**Found by** a tester in a browser, who cut the first of two origins off. Its console confirmed a cut, a marker and a new rate in green, and could say "Run the show from this console".

**Cause.** Only the title, announcements and the phones' switch asked who had got the decision.

**Fix.** Cuts, markers, the rate and the expected rush go through the same function. While an origin hears neither a viewer nor the other origin, its console leaves out the advice to run the show there, and says that viewers may be at the other.

**Test.** TestAnOriginThatHearsNobodyConfirmsNoControl.
