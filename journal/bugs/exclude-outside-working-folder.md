# `--exclude private` missed files outside the working folder

**Found by** an outside test of the operator's tools.

**How it showed.** From the home folder, `add /media/card/*/*.fits --exclude private` published `private/b.fits`. From the card it did not.

**Cause.** The folders above a named path were compared with the pattern only if the path lay below the working folder.

**Fix.** They are compared from where the path parts from the working folder.

**Test.** TestExcludeCoversWhatAShellFindsOutsideTheWorkingFolder

**Cost.** `add /data/darksite/*.fits --exclude 'dark*'` is now refused from outside too, as it was from `/data`.
