# Two keepers that retired together blocked each other

**Found by** an outside test of the archive.

**How it showed.** Their successor had to drop an extra copy first, and never did.

**Cause.** For each offer it counted the other retiring keeper as a third holder.

**Fix.** It asks the other holders, and one that is leaving refuses an audit.

**Test.** TestTwoKeepersRetireTogetherToOneThatMustMakeRoom.

**Cost.** Up to three small calls when a full keeper is offered a copy.
