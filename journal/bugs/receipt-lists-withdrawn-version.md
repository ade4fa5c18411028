# A receipt failed its folder once a withdrawn version had been replaced

**Found by** an outside test of the operator's tools.

**How it showed.** The newest version was withdrawn, and `get --replace --receipt` gave the name back to the one before. `verify` with that receipt then said that the file had other bytes, and no further `get` cured it.

**Cause.** A receipt only grows, so the withdrawn version stayed its newest.

**Fix.** `get` appends a line that marks the version as withdrawn. `verify` reports such a version as `superseded`, but only if another version in the receipt has its name on the disk.

**Other options.** Excusing any version whose name an older one has would pass a download that never got the correction. Taking the line out could destroy a station's only proof of what it added. Appending the signed withdrawal would take all the files in that record off the receipt, which must still fetch them.

**Test.** TestAReceiptPassesItsFolderAfterAWithdrawnVersionIsReplaced

**Cost.** An optional key in receipts. Earlier programs read its line as a repeat.
