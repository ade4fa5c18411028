# An origin with no source or no audience displaced one that had both

**Found by** two outside tests of two origins.

**How it showed.** A first origin that started before its network, or a backup that had taken over for one viewer during an outage, got the show when
the two met. Viewers lost seconds, and some were shown old video again.

**Cause.** The later epoch always won.

**Fix.** The origin that serves [moves above the other's epoch](../who-acts.md), and keeps its chunks' places. A source counts only after 1.2 s, since
an encoder sends its backlog as soon as the line is back.

**Test.** TestAnOriginThatStartedBeforeItsNetworkDoesNotDisplaceTheOneThatServes, TestABackupWithNoSourceDoesNotDisplaceTheFirstOrigin.

**Cost.** An origin with children waits up to 0.7 s for a beacon before it stands by.
