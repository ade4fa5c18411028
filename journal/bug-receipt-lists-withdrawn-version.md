# A receipt fails its folder once a withdrawn version has been replaced

**Found by** an outside test of the operator's tools. **This is open.**

**How it showed.** `get --receipt` fetched two versions of a name. The newer was withdrawn, and `get --replace --receipt` gave the name to the older. `verify RECEIPT --dir` then failed the withdrawn one.

**Cause.** A receipt only grows, and has no withdrawals. It lists a file that the folder no longer has.

**Considered, and not built.** `verify` could excuse a name that holds any other version in the receipt, but it would then pass a folder that lacks a correction.
`get` could take the line out, but the file may be a station's only proof of what it added. A line that cancels another needs a new format.

**Test.** TestAReceiptPassesItsFolderAfterAWithdrawnVersionIsReplaced is expected to fail.
