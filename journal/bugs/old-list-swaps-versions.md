# `get` with an old list gave a name back to an older version

**Found by** an outside test of the clients.

**How it showed.** A mistaken correction had been undone. `get` with an earlier receipt renamed the right file as older, put the mistake in its place, and exited with 0.

**Cause.** Only overwriting needed a current list. Renaming a file to its marked name did not.

**Fix.** The rename gets the same check. With no current list, it goes ahead only if the file's date is no later than that of the version which wants the name.

**Test.** TestAnOldListTakesNoNameFromAVersionThatIsTheNewestAgain

**Cost.** With no current list, a folder whose dates were lost in copying takes no correction until its file is moved away.
