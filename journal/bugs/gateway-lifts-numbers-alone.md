# Gateways numbered a segment differently when the origin's numbers had fallen

**Found by** a review of the known issues.

**How it showed.** An origin restarted with an empty disk and a clock that was behind, and none who asked it for a place had played the earlier run. After ten chunks a gateway added 2^20 to the numbers by itself. One that started later did not, so a player that was moved there stopped.

**Cause.** The origin heard of earlier counts only from those who asked it for a place, and a gateway under a relay never does.

**Fix.** A gateway never makes up a number. While it passes over chunks for their counts, it shows each origin the signed header of its last chunk once a second, in an ordinary question. The origin takes a header of either picture, and leaps.

**Test.** TestAGatewayRefusesNumbersThatFallAndHasTheOriginLeap and TestAnOriginHearsOfTheCountsThatAGatewayShowsIt.

**Cost.** A gateway that gets the stream but cannot reach the origin refuses its playlist after ten such chunks, until it can, or until it is restarted.
An origin cannot raise numbers that came with its source, as when it is fed a recording of `/played` twice. A gateway then lists them as they are, and its players must be opened again. TestAGatewayAwaitsNoLeapOfNumbersThatTheOriginDidNotGive covers that.
