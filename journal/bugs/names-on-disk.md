# `get`, the mirror, the ZIP and the page named files in different ways

**Found by** outside tests of the archive. With a filter of time, `get` gave a replaced version the plain name, and with `--replace` overwrote the correction. A click on an older row did likewise.
The mirror listed a file and a folder under one name, and names of over 255 bytes. A ZIP had one name twice. The documented wget command dropped a station's own `index.html`.

**Cause.** There were two functions. One saw only the chosen items, and the other only one item's standing.

**Fix.** `client.Names` does both, for all four and for editions. A folder is named in runs of names that could clash, so a long one is not held in memory. The wget command saves folders' pages under a hidden name.

**Tests.** TestAVersionThatMayHaveBeenReplacedNeverGetsThePlainName and TestMirrorsAndTheZIPNameFilesAsGetDoes.

**Cost.** A request for a name of over 251 bytes reads its whole folder. A ZIP's list is held in memory, as its directory already was.

**Not solved.** wget 1.21 decodes a file's name twice, so `a%41` becomes `aA`, and it cuts names to 236 bytes. Neither `--no-iri` nor `--restrict-file-names` changes that.
With `--content-disposition`, a header that is encoded twice gave the right name, but browsers and curl would then save a wrong one. The cut to 236 bytes stayed in all five settings that were tried. TestWgetKeepsOddNames shows it.
