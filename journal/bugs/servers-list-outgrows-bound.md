# Lines for copies of one server could outgrow the list's bound

**Found by** a tester of the fix for servers from one disk image.

**How it showed.** One relay that was started 60 times under new names had 46 lines, for a bound of 32. A server that came back with a new name and address stayed gone beside its new line.

**Cause.** The weakest line was deleted by its key, which no longer names a line. And a line was taken again only under the same name.

**Fix.** It is deleted by its own name, and a key's only line is taken again under any name.

**Test.** TestCopiesOfOneServerKeepToTheListsBound, TestAServerThatComesBackWithANewNameAndAddressKeepsItsLine

**Cost.** None.
