# `--retire` exited with 0 if it was stopped while it waited for its drive

**Found by** a trial of the operator's tools, with `--wait-for-data`.

**Cause.** The wait for the folder came before the code that [reports an interrupted retirement](retire-interrupted.md), and took a stop for success.

**Fix.** It gives the same error. The test is TestRetiringFailsIfItIsStoppedWhileItWaitsForTheDrive, and there is no cost.
