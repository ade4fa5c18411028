# `close` succeeded while another origin knew none of the keepers

**Found by** reading the code, and then shown by a test.

**How it showed.** A backup had been cut off since before the keepers came, or the origin had moved from a computer that knew none. `close --give-up` exited with 0, though that computer would ask no keeper that has the closing.

**Cause.** `revoke` checks for such a computer, and `close` did not.

**Fix.** `close` makes the same two checks before it changes anything. `--last-origin` is the way out.

**Test.** TestAnArchiveIsNotClosedWhileAnotherComputerKnowsNoneOfItsKeepers. **Cost.** That flag, in those cases.
