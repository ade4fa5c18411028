# A server that was replaced within 7 s was listed twice

**Found by** an outside test in a browser.

**How it showed.** The old line stayed, as gone, beside the new one of its name.

**Cause.** A new server took only a line that had gone already.

**Fix.** A line that falls silent gives way to a server of its name that has come since its last word.

**Test.** TestAServerThatIsReplacedBeforeItIsMissedHasOneLine

**Cost.** None.
