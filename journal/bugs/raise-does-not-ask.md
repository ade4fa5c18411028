# A raise of the rate did not ask, and viewers lost the stream

**Found by** an outside test of the live tree.

**How it showed.** Two of six viewers on TCP stayed behind after a raise that was answered with 204.

**Cause.** The check used the room of the class that most viewers are in, which these cannot reach.

**Fix.** Each class that reaches fewer relays must also surely keep its places.

**Test.** TestARaiseAsksFirstIfSomeViewersCannotReachTheRoom.

**Cost.** The console asks more often.
