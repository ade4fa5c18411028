# An origin that was restored with `--backup` closed over a sender

**Found by** an outside test of the operator's tools.

**How it showed.** `close --last-origin` exited with 0 while a sender that only the lost disk knew held 15 s.

**Cause.** A backup's empty disk was taken for its first. Only the other origin can say so, and there was none.

**Fix.** A backup that ends its recovery without having met the other origin [waits for the operator's word](lost-disk-trusts-silent-keepers.md) too. So does one whose folder is a copy, which a tester found to be left out.

**Test.** TestAnOriginThatIsRestoredAsABackupWaitsForWhomItMayHaveForgotten. **Cost.** That word is needed even if the first origin returns whole.
