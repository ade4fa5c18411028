# Withdrawing by SHA-256 took every name with those bytes

**Found by** an outside test of the operator's tools.

**How it showed.** A corrected `a.fits` was saved over `b.fits` by mistake, and the operator withdrew that version of `b.fits` by its hash.
Both were withdrawn, so `get` gave the uncorrected `a.fits`.

**Cause.** A hash picks bytes, and the manual promised one version. No argument could name one version of one name.

**Fix.** A hash that picks several names is refused, also with `--undo`, and `--name` chooses among them. A whole name goes before the longer ones that it matches: a review found no way to choose `b.fits` beside `b.fits.bak`.

**Other option.** A name beside a hash could have narrowed it. But items add up in every command, and scripts may rely on that.

**Tests.** TestAHashWithdrawsAndRestoresAVersionOfOneNameOnly and TestAHashWithdrawsANameThatIsTheStartOfAnother

**Cost.** Withdrawing the same bytes under several names takes one command for each.

A separate check of this fix found that a second `--undo` with the same `--name` restored a longer name instead. The name is now chosen before the listed files are left out.
