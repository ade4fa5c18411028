# A second `rclone sync` deleted names with a tab or a line break

**Found by** a review of the mirror, with real rclone.

**How it showed.** The first run wrote the files, and the second deleted them. Names with U+201B or U+2409 were changed.

**Cause.** rclone 1.60 takes a WebDAV server's names as already in its inner form, and converts those of a local disk. So the two lists never matched.

**Fix.** The documented command has `--local-encoding Slash,Ctl,Del,Dot`, which is the inner form, so that nothing is converted on either side.

**Other options and wrong turns.** Twenty pairs of `--webdav-encoding` and `--local-encoding` were run twice on ten odd names. Only this local encoding kept all ten. `--webdav-encoding Slash,Dot` kept tabs, and failed on U+201B.

**Test.** TestASecondSyncKeepsOddNames

**Cost.** Users must add the flag. It does not suit Windows, where such names are untried.
