# `add latest/../flats` published another folder

**Found by** an outside test of the operator's tools.

**Cause.** `link/..` was dropped as text, while the system goes up from where the link has led. Only a leading `..` was handled.

**Fix.** Each `..` in a path, a pattern or a receipt's name goes up from the real folder. Windows does drop it as text, and so does umbra there.

**Test.** TestAPathGoesUpFromWhereALinkHasLed

**Cost.** None.
