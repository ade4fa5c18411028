# "Within" refused "5 seconds"

**Found by** an outside test in a browser.

**How it showed.** The Archive page and `--within` called it no length of time.

**Cause.** Only "sec" and "min" were shortened to what the parser takes.

**Fix.** The whole words are too.

**Test.** TestWithinTakesUnitsInWords

**Cost.** None.
