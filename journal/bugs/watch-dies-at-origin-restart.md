# `add --watch` ended when the origin restarted and keepers were late

**Found by** an outside test of the fix for old disks.

**How it showed.** The origin and six keepers restarted, three of them 90 s late. An unattended watch exited for good, and added no later frame.

**Cause.** A restarted origin [holds earlier stations back](snapshot-lacks-a-revocation.md) until it has heard enough keepers. After a minute it gave that passing state as a refusal, which a watch took for final, like a revocation.

**Fix.** The refusal has a kind of its own on the wire. A watch reports it as `waiting` and tries again. A plain `add` still exits with 1. The origin also reads a keeper within 3 s of its return, where it used to look only every 30 s by then.

**Test.** TestAWatchOutlastsTheWaitForEarlierKeepers

**Cost.** None.
