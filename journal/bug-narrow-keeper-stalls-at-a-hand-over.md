# A keeper at 100 kbps holds archiving up while it takes over another's shelves

**Found by** a failure of TestAKeeperWithANarrowUploadTakesTheStreamOnlyForAQuorum on a loaded machine. **This is still open.**

**How it showed.** One of four keepers retires, so the one that is limited to 100 kbps becomes the third host. In ten runs on two commits, the whole test took from 31 to 60 s, of which about 17 s come before that step. Its last wait allows 45 s.
The seconds wait on the origin's disk meanwhile, and the console says so.

**Cause, as far as it was traced.** The narrow keeper answers 3 to 10 calls a second for the hand-over and for repair, and opens a new connection every two or three seconds. That seems to fill its upload, so its answers to the origin take over 2 s and do not count.

**Not tried.** Answers to the origin could go before other calls, or a keeper could take fewer shelves at once on a narrow line. The test is unchanged, so it can fail by chance.
