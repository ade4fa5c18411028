# The chosen telescope's queue was thrown away after a restart, or behind another's

**Found by** an outside test of encoders. The export lacked an outage of 16 s that the chosen telescope had brought, and `close` exited with 0.

**Cause.** A queue in reserve is offered only for a hole that the switcher has noted. It noted none before a run's first picture. And it closed a hole when a queue was offered, though the archive might not want that telescope's.

**Fix.** The minute before the first picture is a hole for any encoder that was running then. A hole closes only as the archive takes seconds for it, which also replaces the separate count of what was regained.

A review then found that the other origin may have covered that minute, with the same telescope. So the archive takes a second from before the start only if it has no picture for that time.

**Tests.** TestAnEncodersQueueIsNotWantedForATimeThatTheOtherOriginHasCovered, TestAQueueFillsTheTimeBeforeARestartThoughAnotherTelescopeIsBackFirst and TestAQueueThatTheArchiveDoesNotWantLeavesTheHoleOpen.

**Cost.** Two wanted telescopes whose queues come within half a second of each other can both be archived, as two senders' can.
