# Telling which files can be fetched

## The problem

With all holders of a file switched off, the Archive page listed it as usual, and its download failed with no
reason. With the holders of the show's first seconds off, no part of the replay played, because players stop
at a segment that fails. TestArchiveWithSomeHoldersOff sets this up.

## Options

Only the last was built. The others were ruled out by reading the code, not by measurement.

| Option | Why not |
| --- | --- |
| Trust the roster | It counts a killed keeper as present for a while: about 35 s in that test. |
| The count of `archive status` | It asks every holder of every shelf, and waits 5 s for each that is off even when another has answered. It also ignores halves and retiring keepers, from which a fetch succeeds. |
| Skip failed segments in the page only | VLC and ffmpeg read the same playlist. The page does this too, for holders that fail during the replay. |
| Ask one holder of each shelf, and the rest only if in doubt | Chosen. With all holders up it costs one round trip. With some shelves missing it takes about 6 s, so the page shows a new list first and marks it afterwards. |

A keeper that is too busy to answer leaves a shelf unknown. Such a file is not marked, and such a chunk stays
in the playlist. The cost of this check when very many viewers start the replay together has not been measured.

## A wrong guess

The first version took a keeper's "no" to the Held call as final. Held confirms only the copies that count
towards a shelf's safety, so the check now asks for the manifest after a "no", as a fetch would.
