# The seconds of the telescope on air were "not wanted"

**Found by** an outside test of senders.

**How it showed.** After a restart the chosen telescope stayed away, and another went on air. When its line dropped for 12 s, the archive refused those seconds.

**Cause.** While an origin waited 30 s for the chosen telescope, it noted nothing, so that other runs would not follow the stand-in.

**Fix.** It adds the stand-in to the history of choices at once, and still leaves alone the note that other runs follow.

**Test.** TestATelescopeIsWantedAsSoonAsItStandsInForOneThatIsAwaited.

**Cost.** A telescope that is on air for a moment after a restart is archived until the next cut, like any other stand-in.
