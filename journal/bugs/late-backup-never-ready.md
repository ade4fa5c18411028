# A backup with no keepers was never ready if it met the other origin late

**Found by** a test that failed now and then on a busy computer.

**How it showed.** A backup's computer restarted before there were keepers. If it read the first origin within 12 s, it was ready. If not, it held its earlier stations until the operator vouched.

**Cause.** The first origin's later checkpoint ended the check of the disk, but nothing took it into account once the check had ended in a hold.

**Fix.** An origin that stands by takes the word of an acting one that has no doubt, whenever it comes. Holding the stations protects nothing there, since the acting one admits them.

**Test.** TestABackupWithNoKeepersIsReadyHoweverLateItMeetsTheOther
