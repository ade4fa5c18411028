# `umbra site` failed once the origin's name was gone

An outside test of the operator's tools found it with an archive link that `get` could still use.

**Cause.** Each of the link's three lists had to have a name that could be looked up, though the replay needs only keepers.

**Fix.** The command fails only if it finds neither an origin nor a keeper. It names all that it left out.

**Test.** TestANameThatThePageLacksIsReported. It costs nothing.
