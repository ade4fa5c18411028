# A mirror joined the halves of two versions

**Found by** an outside test of the clients.

**How it showed.** A download broke off just as its file was corrected. wget and rclone resumed it, and exited with 0.

**Cause.** They resume with no `If-Range`, and the peer answered from whichever version had the name.

**Fix.** For a name that has had other bytes, a peer gives those tools the rest only of the version that it began to give them.

**Test.** TestAMirrorIsNotGivenTheRestOfAnotherVersion

**Cost.** After a peer's restart, a corrected file is fetched from its start. It also [broke downloads in several streams](rclone-streams-refused.md).
