# Once a backup had ever run, viewers gave no lost seconds back

An outside test of takeovers found it: 8 of 12 played seconds stayed lost after a power cut, with the backup off since a rehearsal.

Two origins took nothing back, since a viewer may have played what one signed after the other had ended the show. But each chunk's record names the last end or reopening that its signer knew of.
The origin now asks for such seconds, and takes those that name the latest one. It does not count them as lost, since the other origin may have them.
So with two origins, nothing comes back once the show has been ended since.

TestAnOriginThatHasHadABackupTakesBackWhatWasSurelyOnAir shows it.
