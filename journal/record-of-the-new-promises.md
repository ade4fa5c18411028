# The new promises, recorded under load and faults

**The problem.** Going back, the replay for a crowd, hidden origins and compression each had tests of their own. None had run beside the others while nodes failed,
and the 340 scripts that replay earlier bugs had not all been run since the sixth release. A model that wrote none of the product did both.
It extends [the earlier recorder](promises-from-outside.md). The recorder, the checker and the scripts are not in the repository.

## What the new features promise

| | Promise | From | In the record |
| --- | --- | --- | --- |
| G1 | A second of the past has the bytes that the origin signed for its number and picture. | past | Yes |
| G2 | The past plays in rising order, with no picture twice. | past | Yes |
| G3 | No holder, timeline or page gives a second from off air, except on the far side of a split until the origins meet. | past | Yes |
| G4 | It begins at a keyframe at the time asked for, unless it says that it skips. | past, watch | Yes |
| G5 | A viewer that goes back keeps its place, also if it has lent its slot, and returns to live. | past | Only with no fault near |
| G6 | The page says "Live" only of a fresh picture, also around a look back. | watch | Yes |
| G7 | A second is skipped only if nobody has it, and the page names it. The stores keep their bounds. | past | No. Skips were only counted. |
| R1 | The page's replay has only the show's pictures, in the export's order. | site | Its first 40 s |
| R2 | A new page and a new program play the replay with both origins off. | site, past | Yes |
| R3 | That program's replay is the same as with the origins on, while two keepers are off too. | site | Yes |
| H1 | No link, page, status, log or data folder of another peer names a hidden origin's address. | hidden-origin | Yes |
| H2 | A hidden origin exchanges packets only with its servers and the other origin, and needs no open port. | hidden-origin | Yes, at the router |
| H3 | Every earlier promise holds through the doors, and no one server is needed. | hidden-origin | Yes |
| H4 | A server passes on no more than its budget, and an origin's address may change. | hidden-origin | No |
| C1 | Every reader gets a compressed file's original bytes, also for a range. | compression | Yes |
| C2 | Frames shrink, and the console says by how much. | add-frames | That they shrink |
| M1 | A phone relays only by its rules of consent, within its caps, and hands over when it is hidden. | phones | No |

The README's four promises are among the 94 that the earlier checker has.

## The method

One run has about 45 programs, each in a network namespace with a shaped upload: two origins, three senders, relays with gateways, five keepers, a building and 24 more viewers.
Stations, fetchers, mirrors and an operator work throughout. For 100 s, up to three faults overlap: kills, pauses, cuts, sagging lines, and restarts on old or empty disks.

The new kind adds FITS frames that compress, and requests for ranges of them. Four programs and one Chromium page go back again and again.
At the end both origins and two keepers are killed, and a new program and a new page play the replay. A page's picture is read from its bar code.
With hidden origins, their firewalls drop every call, and faults strike their three servers too. A peer then counts as cut off from an origin while no running server reaches both.

A record that passed was spoiled in nine ways that concern the new promises, and the checker named each.

## The records

All ran on 16 shared cores, with a load average of 40 to 220. They had 318 faults. A seed fixes the draws but not the timing, so two runs of one seed differ.

| Commit | Kind | Seed | Checks | Result |
| --- | --- | --- | --- | --- |
| 32825817 | Earlier | 7202 | 103,282 | Could not tell. Some viewers were behind for a moment, 20 s after the last fault, just after the recorder itself had stalled seven times. The exports that once timed out on this seed finished. |
| 32825817 | Earlier | 7403 | 92,780 | Passed |
| 32825817 | New, hidden | 7401 | 97,903 | The script was wrong. It stopped all the servers before the exports, which rightly said that no origin answered. Nothing else failed. |
| 32825817 | New, hidden | 7401 | 90,314 | Passed, with one server left on |
| 32825817 | New | 7402 | 87,269 | **Failed,** with the three findings below |
| f93cb3d5 | New | 7402 | 94,929 | Passed. Its faults fell otherwise, so that does not show the fix. |
| f93cb3d5 | New, hidden | 7404 | 96,718 | The checker was outdated. The backup counted "149 or more" chunks of 150, and the checker did not read `at_least`. Nothing else failed. |
| **b69c4468** | New, hidden | 7405 | 118,529 | Passed |
| **b69c4468** | New | 7406 | 104,782 | Passed |

No run lost anything that was called archived, gave wrong bytes, or showed a hidden origin's address. None broke a new promise.

### What seed 7402 found

The operator cut to a telescope whose line had sagged, so that its pictures came 7 s late. A second later that origin was cut off, and the backup took over with the earlier telescope.

- **`export` stepped back 7 s, and did not name it.** It left every join of two runs to the chain's notes, and those saw no fork.
  A script with only that fault gave a step of 3.6 s and exit status 0. `export` now names a step of over 3 s that no note explains, and exits with 1 on that same archive.
  Naming every step at a takeover was the other option. It was not tried, since takeovers that are out of step overlap by a second or two with no fault. The replay has the same step, and its notes lack it, as the manual says.
- **A viewer got 5.5 s of the earlier telescope again,** after a gap. The backup went on from the date of the last chunk, which the cut had set back. That is a known issue now. Its test gives the recorded order to a viewer, and does not play the takeover.
- **A viewer on a line of 0.5 Mbps measured 3.4 Mbps,** for under 7 s, and was not seen to feed anybody. About 180 threads were waiting for a core then, so I guess that its parent read the burst late and all at once. That is not traced, and has no test.

## The scripts of earlier bugs

All 340 ran on 32825817. At the first try 320 passed, 7 failed and 13 could not tell. Some of those that passed had been adapted beforehand, for the mirrors' address or for 507.

| Scripts | Verdict |
| --- | --- |
| 16 | A documented change had outdated them. They pass with the changes below. |
| 1 | My own change to it was wrong: its mirror followed the new broadcast's ID, which a user's command does not. It passes without that. |
| `whole/load` | Could not tell, on seed 7202 above |
| `guards/returning-gateway-gives-old-playlist` | It failed once at a load of 215, with a playlist of two segments where four are required. It passed three times at under 100. That is not traced. |
| `clients/long-exposure-hls` | **umbra is wrong, and the sixth release was right.** |

In that last one, a camera's first picture is whole only when its second comes, so the two pass for [a queue](encoder-queues.md). The sound keeps the look at that queue open for 3 s.
A viewer's HLS then [takes that delay back](players-that-keep-delay.md) by leaving one exposure out. I first suspected the hub's forgetting of stale chunks, which has no part in it.
Counting the lead from the first picture's first byte would date that picture as too old for viewers. Not looking at such a connection would miss a line that drops between its first two pictures. I built neither, and it is a known issue.

Five scripts that imitate a race passed three times each. The 43 on exports, replays, takeovers and splits passed again on f93cb3d5. No script's control was run.

| The change in umbra | The change in the scripts |
| --- | --- |
| An end answers 507 until the other origin has it. | They take 507. |
| Mirrors use `/archive/of/ID/`. | They use that address. |
| `get` exits with 1 if the origin is off and the archive not closed. | One gives `--accept-doubt`, and one demands that very message and every file. |
| An origin that hears no earlier peer holds its secrets. | Two call `keep-secrets`, so a backup that is started after the first origin has died now needs that click. One checks that the old token works, and no longer that it is printed. |
| `add` needs `--revert`. | One gives it. |
| An ack binds a keeper. | One no longer needs the keepers to delete the upload. |
| `export` has the sound after the last picture. | One compares the replay's sound only up to that picture. |
| `follows`, `step-back`, `lead-in`, `at_least`, and two new reasons for the small picture | The checker of the records reads them. |

Nobody else has checked these changes.
