# After the Archive page had given up on the decoder, Play went to the show's end

**Found by** reading the page, while fixing [its seeks](replay-seek-lands-earlier.md).

**How it showed.** After four refusals in a row, the page says "Press Play to try what follows". Three seconds later, Play went to the end of a show of 30 s, and not to 15 s.

**Cause.** The page took the same refusal for a new one twice a second, and doubled its step each time.

**Fix.** It stops looking once it has given up on the decoder.

**Test.** TestTheArchivePageKeepsItsPlaceAfterItHasGivenUpOnTheDecoder
