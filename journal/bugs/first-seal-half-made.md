# An origin that was killed in its first second took its own folder for a copy

**Found by** the whole test run on a busy machine, in TestASenderGoesOnRecordingWhenItsTelescopeIsRemoved.

**How it showed.** After the restart, the origin held its secrets and refused every encoder. It had no keepers, so only the operator could end that.

**Cause.** From reading: the seal's two files were written one after the other, and one alone means a copy.

**Fix.** The first seal is made in another folder, which is then renamed.

**Other options.** Sealing a new broadcast before its key is saved would not have covered a folder from before there were seals.

**Test.** TestAFolderNeverLooksLikeACopyWhileItIsFirstSealed, which failed without the fix.

**Cost.** None.
