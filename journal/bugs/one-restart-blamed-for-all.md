# The report blamed one restart for every loss of a show with a queue

**Found by** a tester of the fix that names a takeover in every part of one failure.

**How it showed.** Nine joiners waited throughout. The queue before a restart, a later pause and the queue after that all said "The origin was started again".

**Cause.** The cause was passed along any unbroken chain of incidents, and a standing queue makes the whole show one chain.

**Fix.** It is passed only to incidents that lie wholly within 30 s of the change, and never to a dark time that a queue explains.

**Test.** TestAStandingQueueDoesNotSpreadARestartOverTheShow, TestALongLossIsNotBlamedOnTheTakeoverAtItsEnd

**Cost.** A dark time that began over 30 s before a takeover, and ended before it, does not name it.
