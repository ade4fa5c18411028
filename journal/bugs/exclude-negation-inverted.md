# `--exclude '*.[!f]*'` published just what it was to keep out

**Found by** a tester of the clients, on the real programs.

**How it showed.** It left out the frames, added the rest, and exited with 0. `[[:digit:]]` excluded nothing.

**Cause.** Go's matcher reads both as plain letters.

**Fix.** One function, for `--exclude` and `--name`, reads brackets as a shell does. An unknown class is refused.

**Test.** TestExcludeReadsBracketsAsAShellDoes

**Cost.** None.
