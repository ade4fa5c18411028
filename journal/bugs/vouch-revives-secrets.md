# `vouch` brought a leaked token back

**Found by** an outside test of the operator's tools.

**How it showed.** An origin from an older key rightly refused the old token. After `umbra archive vouch`, that token ended the show from another computer.

**Cause.** The hold on the secrets ended whenever the archive stopped waiting for its keepers.

**Fix.** The hold has its own entry in `broadcast.json`, and vouching does not end it. The console's question names the secrets too, so its answer confirms both. Each origin tells the other of its hold, so that a new backup does not take a vouched origin's word for the secrets.

**Test.** TestVouchingForTheArchiveConfirmsNoSecret, TestAnOriginThatIsOnlyVouchedForConfirmsNoSecretToTheOther.

**Cost.** After vouching, keepers that return no longer end the hold. The other origin or the operator must.
