# A late takeover dropped seconds that the backup had, and counted none

An outside test of takeovers found it. The first origin died before the encoder began, and no witness came for 12 s. The archive lacked 9 to 10 s.

With no chunk of the last run known, the backup signed only what viewers could still get, because the other origin might have shown the rest. But it knows when that origin fell silent, and readers keep one of two twins anyway.
It now signs for the archive all that came since, unless one of the origins has signed it.

Still open: the backup holds only 30 s, and does not count what came before those.

TestALateTakeoverArchivesWhatNoOriginHasSigned shows it, and TestAVeryLateTakeoverArchivesAllThatCame the rest.
