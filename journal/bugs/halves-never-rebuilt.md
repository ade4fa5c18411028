# A file with only halves left never got a whole copy again

**Found by** an outside test of the operator's tools. Five empty keepers stood by while the file was lost.

**Cause.** Only a keeper of a half could rebuild the shelf, and only in its own free room. Such keepers are usually full.

**Fix.** If none of them has the room, the first asks a keeper that has. That one checks for itself that no whole copy is in sight.

**Test.** TestAFileIsMadeWholeAgainThoughTheKeepersOfItsHalvesHaveNoRoom.

**Cost.** One more call in the protocol.
