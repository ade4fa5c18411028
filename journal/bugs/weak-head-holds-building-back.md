# One screen on poor Wi-Fi kept its whole building on the small picture

**Found by** an outside test of the tree.

**How it showed.** The head's link fell to 1 Mbps, and the others were still on the small picture after 6 minutes.

**Cause.** The head cannot tell its link from the line. Another screen tried outside only every 5 minutes, and was then barred by the verdict that it inherited.

**Fix.** When the head calls the line slow, its heir tries within 8 s, and then ever more seldom. A screen that gets the full picture inherits no verdict.

**Cost.** On a line that really is slow, there are a few more tries in the first minutes.

**Test.** TestAnHeirSoonTestsALineThatTheHeadCallsSlow.
