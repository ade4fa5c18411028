# The stand-in stayed on air after an outage of all telescopes

**Found by** an outside test of encoders. After a drop of 18 s, the other telescope was back first, and stayed on air for good.

**Cause.** The switcher noted a shared outage only while it tried a stand-in that still sent. One that had stalled first was skipped, and forgot the silence when it connected anew.

**Fix.** A failover that finds no stand-in asks the stalled inputs too.

**Test.** TestTheTelescopeOnAirReturnsAfterAnOutageInWhichAllMustConnectAnew
