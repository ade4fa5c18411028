# A page with a gateway blamed the network, and hid the countdown

An outside test of the pages found it by opening the page 8 s before the origin started.

**Cause.** With no answer for 8 s the page turned to the gateway, and came back only for a live or ended stream. Before the show it has a place and neither.

**Fix.** The page comes back as soon as it has a place, or has any answer while the gateway has no picture. It blames the network only while the gateway does have one.

**Test.** TestAPageWithAGatewayWaitsForAnOriginThatStartsLate. It costs nothing.
