# `--retire` did nothing after it had been called off once

**Found by** an outside test of the archive.

**How it showed.** The keeper handed nothing over, said nothing, and exited with 0.

**Cause.** The flag was treated as a setting, which the page had overruled.

**Fix.** It is a command, and holds whenever it is given.

**Test.** TestTheLaterChoiceHolds.

**Cost.** A service that has the flag retires again at each start.
