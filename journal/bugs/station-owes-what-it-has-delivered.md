# A station kept the archive open though it had delivered everything

**Found by** a trial of the manual's commands with reboots, and an outside test of the whole system.

**How it showed.** A station rebooted with files left, and the same command then archived them all. Another ran `add` on a frame that a correction had replaced. In both cases `close` refused for good.
A third had written over a frame that a killed run had left, and nothing told it why the console still showed a debt.

**Cause.** `RECEIPT.unsettled` named a job's paths by a hash with the computer's id, which on Linux is drawn at each boot. A file that the origin refused as outdated counted as owed, though its bytes were archived.

**Fix.** The paths are hashed with `/etc/machine-id`, and names from before are still understood within one boot. The job's name at the origin keeps the boot's id, so that two clones of one image never answer for each other there.
An outdated copy is no debt. The third debt is true, since those bytes were never archived, so it stays. The later run now names each such file, and says what ends the wait.

**Test.** TestAJobAnswersForOneFromBeforeItsComputerRestarted, TestACopyThatACorrectionHasReplacedIsNoDebt, TestAJobNamesWhatAnEarlierOneLeftAndItCannotFind

**Cost.** None.
