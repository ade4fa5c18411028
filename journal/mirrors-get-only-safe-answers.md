# Mirrors get only answers that are safe for any mirror

## The problem

A peer cannot see what a mirror holds, or whether rclone runs `sync` or `copy`. Three mechanisms tried to guess, and each left an expected failure that lost or spoilt files.

| Mechanism | What it guessed | What was left |
| --- | --- | --- |
| `/archive/copy/` gave a list that was not current | That the client would only copy | One wrong word, `sync`, deleted later files. |
| `mirrored.json` tied each HTTP port to its first broadcast | That the same computer would answer there | Another computer at that address emptied the mirror. |
| A note of each rclone's transfers | That one address had one rclone | Two of them joined parts of two versions, with exit status 0. |

## The decision

No better guess exists, but umbra need not offer these things. A mirroring tool now gets a list only at `/archive/of/ID/`, rclone only a current one, and neither tool a part of a corrected file.
All three mechanisms are gone, with one stored format. The rules that remain have no state, and are in `browse_tools.go`.

| Option | Verdict |
| --- | --- |
| Redirect `/archive/files/` to the broadcast's own address | A tool that follows it is no safer than before. |
| Refuse only rclone there | The record of ports also kept `wget -N` from writing another broadcast's files over those of the same name, so that would have brought a bug back. |
| Answer 404 at `/archive/copy/` | A 409 that names the right address tells an old script what to do. |

## The cost

Each mirror's command needs the broadcast's ID once. With the origin off and the archive not closed, rclone gets nothing, and `get` or wget does that job.
rclone fetches a corrected file of over 250 MiB only with `--multi-thread-streams 0`, which the manual's command has.

Hiding such a file's size from rclone would have spared that flag, since rclone 1.60 fetches a file whose `getcontentlength` is -1 in one stream. It failed against a test server that broke off early.

| The answer broke off after | rclone's exit status | The mirror's file after the next, undisturbed sync |
| --- | --- | --- |
| 1,000,000 of 3,000,000 bytes | 5 | Whole |
| 50,000 bytes | 0 | 50,000 bytes, and never mended |

rclone takes an early end for a small file, and has no size to compare. It would check an MD5 or SHA-1 in the list, but entries have only SHA-256, and the version that is being replaced would need one too.
