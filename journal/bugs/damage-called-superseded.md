# `verify` called a damaged file superseded

**Found by** an outside test of the archive.

**How it showed.** A version was replaced, and then became the newest again. Damage to it then passed `verify RECEIPT --dir`.

**Cause.** `get` left the copy under the marked name, which `verify` takes as the sign of a newer version.

**Fix.** `get` moves that copy back to the plain name.

**Test.** TestDamageToAVersionThatIsTheNewestAgainIsNotTakenForANewerOne

**Cost.** None. A folder that has both copies is mended by the next `get`.
