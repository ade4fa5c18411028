# Withdrawals, editions and mirrors

None of these choices was timed.

| Question | Options | Choice |
| --- | --- | --- |
| Where a withdrawal or a moment is stored | A new kind of entry, gossip beside the checkpoints, or an entry of empty files, as for a revocation | The last. It needs no new format, and is replicated, kept and covered by checkpoints as it is. |
| What a withdrawal names | A path, a hash, or both | Both. A path alone would hide a later correction, and a hash alone the same dark frame under another name. The path is hashed, since it may be the secret. |
| What an edition is | A receipt with a title, or a plain list with its own signature | The list. A receipt's entries also name the other small files of a shelf, withdrawn ones too, and a list can be read without umbra. |
| How the origin knows its editions | A record for each, or by reading the files under `editions/` | By reading them. A withdrawal is refused while one cannot be fetched. |
| How to mirror | WebDAV, or pages of links | Links, which both rclone and wget read. |

Two origins that cannot hear each other could withdraw and publish one file. The edition then wins: fetching it ignores withdrawals.

A mirror's folder answers 503 where the page would show a warning, because `rclone sync` deletes what a short list lacks.
