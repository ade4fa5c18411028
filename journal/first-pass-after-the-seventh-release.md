# The first pass over the seventh release's bugs

The work that CI had refused three times was at hand, and was kept as one commit, 7160eb49. Its own commits are not in the history, so the hashes that older entries give for it lead nowhere.
Five people fixed the listed bugs beside three outside testers. A sixth took the finds at hidden origins, and two more testers tried to break the fixes. [The index](bugs/README.md) has an entry for each bug, with its test and its cost.

## By group

| Group | Fixed | Open |
| --- | --- | --- |
| Failures of CI | Abandoned callers, a new keeper among dead peers, resting keepers, a paused client, the slow page, and probably the pause in Firefox. [The table](steady-tests.md#the-tests-that-have-failed-by-chance-since-the-seventh-release) has each. | Two promise tests that failed once under overload are not traced. |
| Computers that pause | All five. The crowd's lag is 1.2 s with 37% of the time withheld, where it was 2.9. | A server can still step down in the small picture's tree. Holding it there too failed three pinned simulations. |
| Video or sound that is lost | All nine | A takeover over 30 s late, and a cut from a long exposure behind a sender. The one ledger and the property test of the whole way are not built. |
| Guesses about what was on air | All ten | An unknown encoder's queue on a line with under 5% to spare. The replay still lacks sound that has no picture. |
| Joins and readers | All six | A false gap on the small picture, and up to 7 s missed on a title card |
| The archive at size | All but gossip | Gossip, and the roster's 32 MiB. The run on 100 keepers and the audit of every timeout were not reached. |
| Secrets and trust | All six, through one gate | Its model covers the gate, and not restarts or rollbacks. |
| The operator's day | The wrong folder, the backup's recipe, a rebooted station, a git clone, a byte order mark and the joined recording | The messages of `close` and `add`, old SRT, RTP in SRT, standing timestamps, and wget2 |
| Upgrades and counts | Versions of the lane, the archive's calls and the jobs | The report's miscounts. A fix for one is written, and held back because it deals simulations anew. |
| Going back, and the pages | Skips, false "missing", the small picture's markers, taps, the console's controls and the Archive page | A pause in a hidden tab, and no word of the end to one who looks back |
| A full tree | Not reached | All of it, and the 405 breaches of promise 4 among 200,000 |

## What the testers found

The three outside testers found 20 bugs in the work that had been refused, none of which lost archived data or played a wrong byte. Eighteen are fixed, two of them in part. The two open ones let going back show seconds from off air after a split.
Their record of eight runs under load passed cleanly once. The others showed listed bugs, gaps where nothing was lost, mistakes of the harness, and two overfilled runs that nobody traced. **It was taken before the fixes.**

The two who attacked the fixes found eight bugs, of which seven were regressions: three in `close` and trust, and four with slow cameras and queues. All eight are fixed. Nobody attacked the fixes at hidden origins, nor those eight.

## Tests and checkers that were changed

| What | How |
| --- | --- |
| The simulator's rule on sending a child away | It [reads the other picture's slots at that moment](bugs/checker-reads-a-stale-counterpart.md). This followed a failure, and somebody else checked that it is as strict. |
| `scripts/test` | The simulator runs beside no timed test. `e2e/promises` and `e2e/carriers` run without the race detector. TestPagesGoBackAndReturnInEveryBrowser runs alone. |
| `e2e/promises` | Its station and fetcher draw from the seed, and a failure shows the logs. |
| Two expected failures | The slow page's and the long exposure's are assertions now. |
| TestTheShareOfEstablishedPeersCarriesEveryTelescope | It is TestTheSendersShareCarriesEveryTelescope, with the same share and limit. |
| TestTheArchivePageFindsPreviewsAndZipsTheFramesOfAMoment | It has one more assertion. |
| TestAViewerOfTheSmallPictureGoesBackToBeforeItJoined | **Loosened** by b42f6209. This new test takes the notice at any moment, where it wanted it after the landing, so it probably does not guard that commit's fix. It should look when the video lands. |
| TestTheConsoleSaysThatADoorIsClosedForTCP | **Loosened** by a24dd961. This expected failure takes any reading within 45 s, where two readings raced. A broken set-up now fails it as "no longer shows". |
| Set-up only | `compat_test.go`, `station/add_test.go`, `membership/replicate_test.go`, the world of `forward`'s tests, and one line of `switches.txt` |

## Rules that were not met

- `e2e/promises` was not run five times in a row. With 30% of its time withheld, it passed once and [failed once](bugs/add-crawls-on-a-pausing-computer.md).
- The first whole run of CI, on 5bac85ea, failed in five tests: a stale line of `switches.txt`, a race in a new test, the checker above, and [two limits of the page's size](bugs/page-outgrew-its-limits.md).
- The second, on 63066264, failed in one test, because [a restarted origin doubted its own slots](bugs/origin-doubts-its-own-slots.md). It was stopped in its last stage. The fix came after the time for changes, and no tester has tried to break it.
- A second reader found the two loosened tests above after the time for changes, so they are not mended.
- About twenty open bugs have only a sentence in the known issues, and no expected failure. Most were seen once, or need a long run.
- TestAnItemIsListedWhileOneHolderIsUpBesideHiddenOrigins is a large test that CI leaves out. Its seed has been dealt anew, and 84 others did not show its bug, so it now fails as "no longer shows". Nothing has fixed that bug.
- Some tests were not seen to fail: those of a lost record, a server's limit and a keeper at a hidden origin's site, that of a late page's children, that of other keyboards, and a few of new functions. Their scripts were, where they have one.
- The load was over 60 for several spells, and reached 139 and 202.
