# `get` with a receipt and no list changed the dates of good files

**Found by** an outside test of the fix for corrections' dates.

**How it showed.** With all peers off, a second `get` dated every file by when it was added, and no later run undid that. Also, for a folder that had been copied without its dates, `get` advised `--replace` and then refused it.

**Cause.** Each file that a search had not found within 5 s was taken for a possible correction. The advice was given before the check that `--replace` must pass.

**Fix.** A file gets a later date only if the list shows that its name has had other bytes. The search has no limit of its own, since a slow list would otherwise leave a correction with its frame's time. `get` advises `--replace` only where that would work.

**Other options and wrong turns.** The copied folder is still refused while no list is current. Its late dates look just like those of a version that has become the newest again.

**Test.** TestAReceiptsFileKeepsItsTimeUnlessTheListShowsThatItIsACorrection and TestGetDoesNotAdviseAReplacementThatItWouldRefuse

**Cost.** `get` with a receipt took 5 s with the origin off, 8 s with one keeper of three, and 22 s with all peers off. A correction that is fetched while no list has it keeps its frame's time until a later run.
