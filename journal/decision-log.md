# Decisions are one log, and a control has a version and a deadline

## The problem

An outside test drove two consoles in a browser. [Merging by date](merged-decisions.md) was sound, but three things around it were not.

- **A control was dated when its handler ran.** Clicks on a frozen origin waited in the kernel, ran when it woke, and so beat all that had been done at the other origin since. Viewers were told "glasses OFF" after totality.
- **A control did not say what its console had seen.** Saving a title sent an old countdown along.
- **Each way in which decisions travelled left some out.** The catalogue had five kinds by name. Viewers carried 600 bytes, without the cut. An origin that came back after the other had stopped lost the cut, and six of twelve markers.

## The log

Every decision, of whatever kind, is a signed record in the catalogue. The keepers and the other origin already replicate that, and an origin already reads it after any start.
Decisions that are made together share one entry. A control waits up to a second for the keepers, so an origin that is stopped right afterwards has lost nothing. `programme.json` is the copy to start from.

Three records are not taken at once, each for a reason that was known before: a telescope, while its removal may be on keepers that are off; an end, while a `--reopen` may be new; and a rate that would drop seconds.
The log has the flags `--reopen` and `--stream` too. So an origin with only its key can now tell that its flags are the usual ones, and keeps an end or a lowered rate.

| Option | Result |
| --- | --- |
| A new replicated log beside the catalogue | Not built. It would repeat the catalogue's signing, gossip and recovery. |
| Delete the pages in beacons | Not done. A takeover needs the other's decisions within a round trip, and without the archive. |
| Delete what viewers recall | Not done. A broadcast with no keepers has nothing else, and the manual promises it. It now carries the cut too. |
| Values in base64, as before | The longest announcement takes 1,086 bytes, and a record's name may have 1,024. Values are now escaped instead. |
| One entry at a time, as before | Each waits for the other origin, so a dead one would hold up every later decision. Up to 32 now travel at once. |

## Late controls

| Option | Result |
| --- | --- |
| A deadline from the browser's clock | It can be wrong by hours. The console adds `performance.now()` to the origin's clock in the last statuses instead. |
| Require a deadline | The documented curl calls have none. |
| Look at the request's context | Go notices a close in a goroutine that races with the handler, and a curl that is still waiting has not closed. |
| Refuse every control for a second after a freeze | It also refuses good ones. It is what systems other than Linux do. |
| **Ask the kernel** | `TCP_INFO` says when the request's last byte came, and whether a close has followed it. |

The limit is 3 s. A control that is less late is dated by its arrival, so it still loses to what was decided elsewhere meanwhile. The answer is 410, because browsers and `curl --retry` repeat a 408 or a 503.
A plain call that the network has held up, and whose sender is still waiting, cannot be told from a new one. It is carried out, and its sender is told so.

## Stale controls

The version is the digest of the whole set. The origin remembers the last 64 sets that it has shown, and compares only the keys that a control would change.
One version compared as a whole would refuse a contact because somebody had cut a moment before. A version for each key would make the page know the keys.
A console's own decisions count as seen. Queueing its controls in the page was the other way to allow two quick cuts, but the second would then be late whenever the first waits for a silent origin.

Each time that a marker has had is a decision with a key of its own. A list in one value would lose one side's times in a split.
A telescope's number is a decision too. Its place in the order of dates moved whenever it was added again, and that has to give it a new date in order to beat a removal.

## Size

The code grew. The old ways could not be deleted, and deadlines, versions, earlier times and numbers are new. These are lines without tests.

| | 2801a211 | dfdc6f51 |
| --- | --- | --- |
| Decisions in `internal/app/origin` | 1,296 | 309 |
| `internal/app/director` | | 1,490 |
| The log's side in the archive, apart from 37 lines that were in `curate.go` | 74 | 138 |
| Deadlines in `internal/app/httpapi` | | 214 |
| [Off air](off-air.md) | 303 | 431 |
| Kinds that come back from the keepers | 6 | all |
