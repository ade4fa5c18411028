# The chosen telescope's queue was thrown away after a restart, or behind another's

**Found by** an outside test of encoders. The export lacked an outage of 16 s that the chosen telescope had brought, and `close` exited with 0.

**Cause.** A queue in reserve is offered only for a hole that the switcher has noted. It noted none before a run's first picture. And it closed a hole when a queue was offered, though the archive might not want that telescope's.

**Fix.** The minute before the first picture is a hole for any encoder that was running then. A hole closes only as the archive takes seconds for it, which also replaces the separate count of what was regained.

**Tests.** TestAQueueFillsTheTimeBeforeARestartThoughAnotherTelescopeIsBackFirst and TestAQueueThatTheArchiveDoesNotWantLeavesTheHoleOpen.

**Cost.** Two wanted telescopes whose queues come within half a second of each other can both be archived, as two senders' can.
