# An edition took chunks from off air

**Found by** an outside test of the archive.

**How it showed.** After an end at a backup that was cut off, `publish stream` put up to three such chunks into an edition.

**Cause.** A filter that names items picks them even if they are from off air, so that they can be fetched. `publish` used the same rule.

**Fix.** It holds every chunk against the list of the show. It refuses one from off air that is named singly, and one that may be from off air unless it is.

**Test.** TestAnEditionOfTheStreamsFolderHasNothingFromOffAir.
