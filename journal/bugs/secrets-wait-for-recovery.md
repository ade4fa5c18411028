# A restored origin kept a leaked token while three keepers were off

**Found by** an outside test of the operator's tools.

**How it showed.** The origin had read three of six keepers, and so had the record of the replacement. Two minutes later the leaked token still ended the broadcast.

**Cause.** The title, telescopes and secrets were exchanged with the archive only after recovery, which needs all but two hosts. Meanwhile new ones reached no keeper either.

**Fix.** They are exchanged once any peer has been read. The later version wins in any order, so a part of the history does no harm.
Only a telescope's return still waits, since its key may have leaked, and its removal be on the keepers that are off.

**Tests.** TestARestoredOriginLearnsTheNewSecretsFromTheKeepers with three of four keepers off, and TestAnOriginThatIsRecoveringTakesAllFromTheArchiveButATelescope for the exception.

**Cost.** A recovering origin can show an earlier title, until a keeper with the later one returns.
