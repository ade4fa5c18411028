# The origin wrote volunteers' addresses to disk

**Found by** an outside test of the guards.

**How it showed.** A volunteer's relay was in `servers.json`, against SECURITY.md.

**Cause.** The whole list was saved.

**Fix.** Only the operator's servers are saved.

**Test.** TestNoVolunteersAddressIsSaved.

**Cost.** A volunteer's server that goes while the origin restarts is not listed as gone.
