# An origin refused or took apart folders that the third release had taken

**Found by** a review of the change that tied a data folder to one broadcast.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An origin started once without its key, as a service does by itself. When the key was put back it was refused. The advice, an empty folder, left waiting chunks and revocations behind. | Nothing undid the setting aside. | A key whose archive lies in an `other-broadcast` folder gets its files back. The archive moves last in both directions, so a crash only repeats the step. | TestABroadcastGoesOnWhenItsKeyIsPutBack |
| At a first start, an `archive/` that was a mount point stopped the origin. A link to a large drive, or a folder of the user's, was moved aside. | Every new key set that name aside. | It stays unless an origin has run in the folder. | TestAFirstStartUsesTheArchiveFolderThatWasPreparedForIt |
| A key that was kept elsewhere, behind a link, was copied into the folder by the upgrade. | Adding the checksum replaced the link. | The key is written where the link leads. A link that leads nowhere is an error, and no reason for a new broadcast. | TestAKeyBehindALinkStaysThere |
| A secret in which one digit had been changed stopped the origin after the upgrade. | It passed for a flipped bit. | That check begins once the key has a checksum. | TestAnEarlierReleasesSecretMayDifferInOneBit |

**Cost.** A bit of `secrets.json` that flips just before the upgrade is taken for an edit, as it was before.
