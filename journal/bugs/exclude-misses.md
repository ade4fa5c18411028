# `--exclude` silently missed private files

**Found by** an outside test of the archive.

**How it showed.** `--exclude ../up/private`, a path through a linked folder, and with `--data` a name that is not UTF-8, matched nothing. The files went public.

**Cause.** A pattern was compared only with the end of the resolved path. The job reached the origin as JSON, which replaces bytes that are not UTF-8.

**Fix.** A pattern is read both as a name at any depth and as a path from the working folder, as typed and with links followed. It also covers files that were named one by one below a folder that it matches. `**` works anywhere. A path outside what is added, a path that does not exist, `~/`, braces and backslashes are errors. The job travels as a gob.

**Other options and wrong turns.** Refusing every pattern that matches nothing at present would break `--exclude '*.txt'` in a nightly job. A glob library would read the brackets in `M42 [Ha]/*.txt` as a class, so each part is compared both as text and as a pattern.

**Test.** TestExcludeLeavesOutWhatItsPathNames and TestAddAtTheOriginTakesPathsThatAreNotUTF8

**Cost.** A pattern such as `/private`, which used to match at any depth, is now a path.
