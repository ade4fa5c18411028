# An edition's link and its last line were read loosely

**Found by** an outside test that imitated users' reports. A link that was wrapped after the slash listed the whole archive. `watch`, `keep` and `site` refused an edition's link.
An edition that had lost its last line break verified, under an ID that was never published.

**Cause.** The edition's part was cut out by a pattern that allowed no spaces, and only by the archive commands. The signature cannot cover its own line, which was read as any JSON.

**Fix.** The link's parser knows the edition's part, with gaps anywhere in it. The last line must be byte for byte what signing writes.

**Tests.** TestAnEditionsLinkMayBeBrokenAnywhere and TestOnlyTheBytesThatWereSignedOpen. **Cost:** none.
