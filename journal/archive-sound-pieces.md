# Replacing a damaged copy from its own sound pieces

## The problem

A keeper with a damaged copy takes a new one beside it, and swaps them at the commit ([why](archive-checked-now.md#what-the-tests-found)).
The new one began empty, so one rotten piece cost the transfer of the whole shelf.

TestInterruptedAddAndGetResume showed it. The test rots one piece of a 40 MB file on all three holders, mends one holder, and wants the resumed fetch
to make the keepers serve under 10 MB. On a busy machine, the repair of the other two ran during that fetch, and its bytes were counted too.

## Options

| Option | The test, on a busy machine |
| --- | --- |
| As it was | Failed 7 times in 10 |
| Count only the bytes that the client fetched | Not built. The repair would still have sent whole shelves over volunteers' lines. |
| **Copy the sound pieces into the new file when it is begun** (0989444) | Failed 0 times in 8 |

Each piece is checked against its hash as it is read, and again as it is written. The sender is told that those pieces are there, as in any resumed upload.
The old file stays until the commit, so a crash loses nothing.

## What it costs

The keeper reads and writes the shelf once before it answers the offer. It needs room for both files until the commit, as it did before.
