# A direct encoder's failed line counted as a pause, and a restart ended a blackout

**Found by** an outside test in a browser, and a tester of [its first fix](cut-sender-was-a-pause.md).

**How it showed.** An encoder that sent straight to the origin was frozen for 20 s. The report called that time off air. After a restart during any blackout, `dark_share` was 0.

**Cause.** Only senders were watched for a silence, and only the process that saw one begin knew of it.

**Fix.** An RTMP or SRT encoder that sends no picture and has not hung up makes a blackout too. An origin goes on with the blackout in which the last run's records end, if that was within a minute.

**Test.** TestTheSilenceOfADirectEncoderThatWasCutOffIsDark, TestABlackoutStaysDarkAcrossARestartOfTheOrigin and TestASilentEncoderOrTheLastRunsBlackoutIsDarkUntilThePictureOrTheEnd.

**Cost.** A camera that is paused on purpose makes dark seconds. A silence that begins too late for the last run's records is still [unknown](restart-hid-a-cut-sender.md), and the console then shows no share.
