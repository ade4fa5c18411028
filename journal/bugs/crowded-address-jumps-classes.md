# The later joiners of one address went before viewers of another class

**Found by** an outside test of the live tree, on real processes.

**How it showed.** Four home viewers had waited for 30 s. An office with UDP blocked got two to four of the next four places, for its fifth to eighth joiners.

**Cause.** Each class has its own two queues, and the second waited only for its own class's first. But the classes share most permits.

**Fix** (`internal/tree/admission/gate.go`). A joiner in a second queue also leaves a permit for each joiner in another class's first queue, as far as that class has permits.

**Test.** TestFurtherJoinersOfAnAddressWaitBehindOtherClassesToo.

**What is left.** The first queues of two classes are not ordered against each other: TestTheLongestWaitingOfAllClassesGoesFirst shows it.
