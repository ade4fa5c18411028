# A station that was restarted between two tries left its correction with "order unknown"

**Found by** the developer of the places, as what that fix left, and reproduced by a test.

**Cause.** The places that origins had given were only in the station's memory. An entry that was signed unheard at one of them then rivalled the next process's correction.

**Fix.** Each place goes into the `.partial` file beside the receipt before the origin may sign there, and the next process's entries follow those.

**Test.** TestACorrectionFollowsAnEntryThatItsStationWasStoppedBeforeHearingOf. The file is not synced, so a power cut at the station can still leave the order unknown, which `get` reports.
