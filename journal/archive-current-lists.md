# Only a current list may call anything absent

## The problem

Three keepers were off while five files were added and one was corrected. Later they were the only ones on. They agreed with each other, so their list passed for whole.
`rclone sync` deleted the five files and put the old version back, and `get --replace` overwrote the correction. Both exited with 0, through a viewer that had served the newer list a minute before.
[Checkpoints](archive-checkpoints.md) dated that list correctly, but no mirror reads a date.

Two other bugs had the same root. An origin that was restored from a copy with no keepers took the silence of the keepers that it had never heard of for an empty archive.
And a keeper that answered alone was believed, because nobody contradicted it.

## The invariant

A list is short, dated or current, and `archived.Evidence.Judge` alone says which. Only a current one may call something absent, or have it deleted or replaced.
What any list has can be fetched.

| What makes a list current | Outcome |
| --- | --- |
| Enough keepers agree | This was the bug. |
| A checkpoint of the last few seconds, by the reader's clock | Not built. Keepers that were off for less than that window would pass, and so would an origin whose clock ran ahead, long after it had gone. |
| The origin answers during the search, and says that it has checked its own disk | Built. It needs no clock. A search already asks the origin, so it costs one bit. |
| A last checkpoint, from `umbra archive close` | Built. One keeper is then enough, even just after its restart. |

The origin's bit replaces `SyncState.Overrules` and `Freshness.OldDisk`, by which an origin that was "quiet but not informed" outvoted its keepers.
That doubt is now a field of the checkpoint, so keepers pass it on when the origin has gone. The remaining guesses, such as "three keepers fell silent", can only call a list short. Evidence overrides them.

## Decisions within it

- **`ls` and `get` still exit with 0 on a dated list** that has what was asked for. Otherwise every command would fail for good on an archive whose operator never closed it.
- **An origin that restarts before it has any keeper** confirms no list until its operator vouches for it once. Its disk could be a snapshot, which looks like the disk itself. Its lists are dated meanwhile, so they can still be fetched.
  That met everybody who stopped a new origin once. A file in the temporary folder now says that the broadcast has archived and revoked nothing, and spares the step. It is void after the computer restarts, since that could be a snapshot too.
  It does not notice a copy of the folder that has run on another computer meanwhile, or a run that had another temporary folder.
  Other users can write to that folder. At first they could keep the mark alive under a second name, so it is now emptied before it is removed. It does not count in a folder where they could move it.
- **Closing is permanent.** A keeper that has the last checkpoint may never hear anything later, so a reopening would bring the bug back.
- **WebDAV gets 503, and pages of links do not.** A peer cannot tell `rclone sync` from `rclone copy`. We considered adding a folder that always fails, since rclone deletes nothing after an error. It would still overwrite a correction.
  So `rclone copy --update` has a folder of its own, `/archive/copy/`. Without it, rclone could not fetch an unclosed archive whose origin is gone.
  wget deletes nothing, and sends its file's date, so the peer refuses just the downloads that would go back in time. `rclone sync --http-url`, which the manual rules out, is protected only by the next point.
- **A peer remembers what it has served:** the checkpoints, and the places of the signed entries that keepers showed it. It does not remember keepers' claims, or one liar could block it for good.
  Nor does it remember an entry that only the origin showed, which may never reach a keeper.
- **Links and `get`'s folder remember nothing.** Both were planned. With the rule above they would prevent no further loss, and only turn "dated" into "short".
  A link would grow by about 20 characters for each log, and change each second of a show.

## Closing in two steps

At first `close` signed its checkpoint and told three hosts. With three keepers off it exited with 0, and an origin that had missed it could add files among those three.
Waiting for more keepers after signing would not have helped, because the first keeper says "closed" at once, whatever the command's exit status.

So a record now ends all adding first, and is spread [as a revocation is](sure-decisions.md). The origin then reads what others archived until then, and only then signs the checkpoint.
Keepers enforce the record by acknowledging nothing. A revocation needs only the origin's check of stations, but that check is not made for chunks, the operator's own files or a newly authorised station.

| Option for keepers that are off | Outcome |
| --- | --- |
| Always need all but two | An archive of a hundred volunteers could never be closed. |
| Let `vouch` excuse them | Not built. It speaks of the past, and an operator who vouched while setting up has promised nothing about later origins. |
| `--last-origin` | Built. The operator states the one fact that no program can know. |

## How old "current" may be

One of two origins called its list current for 9 s after it had last read the other, and a peer used a search again for up to 10 s. In that time a sync could delete a file that `add` had called archived.
Now "current" means that the list has all that was archived before the question, and the judge in `e2e/promises` allows no slack. The options were compared by argument.

| Option | Outcome |
| --- | --- |
| Call a file archived only 9 s later, while the other origin is silent | Not built. It would slow every station after a takeover. |
| Never confirm while the other origin is silent | Not built. No mirror could sync after a takeover. |
| Read the other origin, or all but two keepers, after each question | Built. Readers share a reading, and there are at most five a second. Beyond about 70 keepers it takes too long, and the list is only dated. |
| A new search for each HTTP request | Not built. A search may call every keeper, and rclone makes a request for each folder. |
| Ask the origin whether a kept search still holds | Built. It is one small call, or two during a show, at most 20 times a second. Downloads of listed files skip it. |

The stricter judge at once found a false "current": an origin with a full disk archived a correction on new keepers, crashed, and forgot both.
It now notes each such log's length in the name of an empty file. A restored disk has no such note.

The list of chunks is not checked again, since it changes each second. It is current only for the request that caused its search.

## After a restore

Three keepers went off, three new ones took a file, and then the origin was restored among the first three. All the keepers that it knew had answered, so it called its list current.
No quorum of keepers helps, because an origin must go on archiving when all its earlier keepers have left.

| Option | Outcome |
| --- | --- |
| Ask the operator after every restore | Not built. Mirrors would stop until somebody came, even when the keepers saw the origin go and return. It would miss snapshots too. |
| Trust a short gap since the last checkpoint | Not built. Seconds are enough to archive a file on new keepers. |
| Call the list short, as for a copy that has heard no keeper | Not built. Copying would fail too. |
| Need one peer that has gossiped ever since the last checkpoint, or else the operator | Built. That peer has heard of any new keeper, and the origin then reads all but two hosts. |

The doubt is a flag in the checkpoint. Otherwise a second restore would count from the first restored run, which the keepers did see.
It is left out unless it is set. With that one byte in every checkpoint, the last viewer of `scenarios/recovery/random-3756.toml` took 17.7 s to come back, against a limit of 15 s.
That schedule restores no origin, so it meets its limit only by chance of timing.

Four cases stay open. A snapshot of the whole disk looks like a restart, and so does a backup that was off, and asking after every restart that no keeper saw would meet everybody who switches off for the night.
Keepers that were cut off together cannot tell that from the origin's death. And the peer's time is compared with the checkpoint's by the origin's clock, so a clock that was set back lets in a peer that came later.
[A later design](boot-note.md) closed the first two, and replaced the file in the temporary folder.

## One keeper's word

| Option | Outcome |
| --- | --- |
| Always say "may be short" | The last keeper of an archive could never give a list. The page that needs no install does this, since its replay plays all the same. |
| Read the logs with no filter | Built. Entries are signed with their places, so a hole shows. It reads up to 32 MiB once, and keeps them for the next search. |
| Fail whenever a keeper claims more than it can show | One liar could then fail every list. Beside two hosts that agree, an unsigned claim is now ignored. |

Writing this showed another hole. A second peer that was read from where the first had ended counted as confirming all that came before. It now confirms only what it was asked for.

## The console's roll call

The origin called the same 32 keepers each second, and counted the others as up until gossip missed them, 36 s later.
It now makes the same 32 calls in turn over 128 keepers. In the clockless test, 8 of 40 keepers went unnoticed for 10 s before, and now none of 40, 100 or 128 does.
Calling all of 500 in turn was not built, because each open connection needs a packet every 2.5 s. Beyond 128, the holders of the barest shelves are called, and the console gives the age of the oldest answer.
