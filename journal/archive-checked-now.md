# Saying "archived" and "newest" only of what was checked

Four wrong answers were found by using b90d308. Each came from a guess that saved some work.

| Guess | How it failed | Now |
| --- | --- | --- |
| A file with the same size and times has the same bytes | A second write through a mapping moves no time, so `add` said "archived" with the old hash. | The file of remembered hashes is gone. |
| What a receipt lists is archived | After all holders were wiped, `add` exited with 0 and `get` failed. | The archive must list it, and three hosts must read their copies. |
| Keepers that have heard no news for 45 s are up to date | The larger side of a partition is quiet too. | The link's keepers are always asked. If one knows more, all keepers are. |
| A version is the newest as of the list's latest time | The correction lay between two spans, or a span was dated by a fast clock. | It is the newest until the end of its own span, if no other overlaps that. |

## Options

- **Trusting a hash unless the file was open.** Not built: not every system shows that.
- **Asking keepers only whether they hold a shelf.** Not built: a copy that has rotted would count.
  Running `add` again on 300 MB takes 1.4 to 1.6 s with the reading, on loopback with five keepers.
- **Reading everything before a watch adds new files.** A restart during totality would wait for a whole disk. A watch reads for 5 s at a time, and adds new files in between.
- **Giving the link's keepers what is left of 2.4 s, and at least 0.5 s.** That was the first form. With a delay of 600 ms, finding the first version took longer,
  and the correction was missed. They now get at least three times as long as the first keepers needed, up to 10 s. A limit of 5 s still missed it in one run of three.

## What the tests found

With all three copies damaged, the new `add` failed after two minutes: a keeper refused to take a shelf of which it had a damaged copy,
and waited to mend it from the others. It now takes the upload beside that copy, and replaces it at the commit.
