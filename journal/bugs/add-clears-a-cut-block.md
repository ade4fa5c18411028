# `add` published a stream key in an xz file that was cut short

**Found by** an outside test of the clients.

**How it showed.** A sender's log was packed with xz and cut to three quarters. `add` archived it, and `xz -d` then printed the key.

**Cause.** The search took a cut for harmless, since nobody could unpack more. That holds only for gzip. Our unpackers of xz, zstd and bzip2 give nothing of an incomplete block, and other programs can recover some of it.
The allowance for zeros after a stream also turned any error in its last bytes into a proper end.

**Fix.** A file in those formats is cleared only if its stream has its proper end, with at most zeros after it.

**Test.** TestAFileThatIsCutShortWithinABlockIsNeverCleared failed for 267 cuts in all three formats without the fix.

**Cost.** Such a file needs `--include-unsearched`. So does a sound zstd or bzip2 file that is followed by only one to three zeros.
