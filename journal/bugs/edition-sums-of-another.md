# A mirror of one edition passed for the next

**Found by** an outside test of the clients.

**How it showed.** rclone copied a corrected edition into the same folder. It kept the old frame and the old `SHA256SUMS`, and both documented checks passed.

**Cause.** rclone compared only sizes, and nothing tied the sums to `edition.jsonl`.

**Fix.** The sums list `edition.jsonl` too, and the documented command has `--ignore-times`.

**Test.** TestTheSumsHoldOnlyBesideTheirOwnEdition

**Cost.** That command fetches everything again.
