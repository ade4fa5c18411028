# `--exclude '*.txt,*.log'` left nothing out

**Found by** an outside test of the archive's clients, as a lead.

**How it showed.** A list of patterns, or one whose quotes cmd.exe had passed on, matched nothing. `add` published the files with no word.

**Cause.** The check for other programs' patterns knew only braces, backslashes and `~`.

**Fix.** It also refuses lists and quotes, unless a file has that very name.

**Test.** TestAListOrAQuotedPatternIsRefused

**Cost.** None. A list of plain names, such as `private,notes`, still looks like one name. `--dry-run` shows what is left out.
