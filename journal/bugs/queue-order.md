# A short queue had no order, and a lone joiner passed for a crowd

**Found by** an outside test of the live tree, on real processes.

**How it showed.** One joiner got in after 1 s while another waited 60 s. A joiner whose first answers were lost waited behind everyone, and so did the first of five from one address.

**Cause.** The origin let in anyone whose wait was near the longest, with a margin that covered all of a queue of six. Each question without a ticket counted as a join,
and the line was chosen by the address's present count.

**Fix.** The origin knows the 64 longest waiting one by one, while they ask at least once a second. A slot does not wait again for one that has just had its turn, so a joiner that
cannot use it blocks nobody. Each process puts a random number in its questions, by which joins are counted, and a ticket says which line it is for.

**Tests.** TestAShortQueueIsServedInOrder, TestASlotDoesNotWaitForOneThatHasLeftOrCannotUseIt, TestARepeatedFirstQuestionIsOneJoin and TestOnlyTheFurtherJoinersOfAnAddressWaitBehindOthers.

**Cost.** A slot waits up to 1.4 s for a joiner that has left. The table of joins takes 4 MB, not 2.

**What failed.** Counting joins by the asker's identity let squatters that share one key stay in the first line. TestTheStrongestTenthWithOneViceCostsLittle caught it.
