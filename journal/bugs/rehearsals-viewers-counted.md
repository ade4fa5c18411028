# A rehearsal's viewers were counted in the show

**Found by** an outside test of the operator's tools.

**How it showed.** Three were left running at the same port. A show with one flawless viewer reported 4 at once, and 99 of 160 s dark.

**Cause.** The counts in a question did not say which broadcast they were for.

**Fix.** They carry four bytes of its key. Origins and servers pass over those with another. Counts from an earlier release have none, and are still taken.

**Test.** TestARehearsalsViewerIsNotCountedInTheShow

**Cost.** Four bytes in each datagram that only brings counts. The simulator has one broadcast, and leaves them out.
