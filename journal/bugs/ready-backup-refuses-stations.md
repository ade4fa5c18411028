# A ready backup refused every station

An outside test of the operator's tools found it. Three keepers went off before the backup was set up. Its card said "ready", and after a takeover no station could add.

A backup starts on an empty disk, so it waited to read all but two of the keepers that might hold a revocation. It did so though the first origin, which knew every revocation, was running.

An origin has now also recovered once it has [read the other one](../origins-keep-in-touch.md), unless that is recovering too. Until then the card does not say "ready".

TestABackupAdmitsStationsThoughKeepersLeftBeforeItWasSetUp shows it. It costs nothing.
