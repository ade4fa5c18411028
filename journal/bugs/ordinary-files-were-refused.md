# A git clone and an edited secrets.json were refused

**Found by** an outside test of umbra's assumptions about other programs.

**How it showed.** `umbra site` would not write into a clone, whose pack "cannot be searched". An origin called `secrets.json` damaged after Notepad had saved it, and advised deleting it, which brings the leaked key back.

**Cause.** Git's packs had been added to the unsearchable formats. The reader of records did not know the byte order mark.

**Fix.** What cannot be unpacked under `.git/objects/` is passed over, as git's loose objects always were. A secret that is found there still fails. The mark is dropped.

**Tests.** TestOnlyAClonesOwnPacksNeedNoSearch and TestARecordThatAnEditorSavedWithAByteOrderMarkIsRead.
