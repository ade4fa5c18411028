# A large withdrawal let an outdated keeper bring an earlier one back

**Found by** an outside test of the archive at the event's size.

**How it showed.** A viewer knew that a file was withdrawn. After 12,000 more were, and with only a keeper on that had missed both, it listed and served that file again.

**Cause.** A viewer keeps 896 KiB of the operator's records, since they must fit in a query. It dropped the earliest, and forgot that it had.

**Fix.** It now stores the place of the last withdrawal that it has dropped from each log, and refuses a list that is not current and ends before that place.

**Test.** TestAListThatLacksAWithdrawalWhichThePeerHadNoRoomForIsRefused

**Cost.** Such a viewer gives 503 for the whole archive until a keeper that has the withdrawal is on. Keeping all the records was the other choice, but their file is rewritten with each new checkpoint, and it would need a bound too.
