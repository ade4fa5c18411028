# A mirror joined the halves of two versions

**Found by** an outside test of the clients.

**How it showed.** A download broke off just as its file was corrected. wget and rclone resumed it, and exited with 0.

**Cause.** They resume with no `If-Range`, and the peer answered from whichever version had the name.

**Fix.** For a name that has had other bytes, a peer gives those tools the rest only of the version that it began to give them.

**Test.** TestAMirrorIsNotGivenTheRestOfAnotherVersion

**Cost.** After a peer's restart, a corrected file is fetched from its start. It also [broke downloads in several streams](rclone-streams-refused.md).

**Two clients at one address.** The peer's note was of the address, so a second wget that began the correction let the first resume into it. Now neither tool can resume a name that has had other bytes, whatever the note says.
The same test shows it. The cost is that a broken download of a corrected file starts again, and wget needs another run for that.

rclone's parallel streams still rest on the note. Each is a separate request with no mark of its process or version, so a late stream of the first rclone equals a stream of the second.
Refusing both would keep every corrected file of over 250 MiB from rclone, [as it once did](rclone-streams-refused.md). rclone would check a SHA-1 or an MD5, but the catalogue has neither.
