# A page that was written with no origin waited for the show for ever

**Found by** a review of `umbra site`.

**How it showed.** With an archive link whose origin had no address, the page opened on the live view, and said that it kept trying.

**Cause.** The command wrote such a page for its replay, but neither it nor the page said so.

**Fix.** The page opens the replay and offers no live view, and the command says so.

**Other options and wrong turns.** Failing unless the name server says that the name is gone would stop a replay from being written offline.

**Test.** TestAPageThatWasWrittenWithNoOriginOpensTheReplay.

**Cost.** None.
