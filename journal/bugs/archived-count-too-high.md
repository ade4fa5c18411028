# The count of archived chunks was too high with two origins

An outside check of a recorded load run found it 2 to 12% too high.

Two origins that cut one stream sign the same bytes under two names. The catalogue kept only a shelf's latest name. So each further entry for the other name
counted as a new chunk, and after a takeover the origin archived chunks again that were listed already.

The catalogue now keeps a checksum of every name that a shelf has had. That takes memory only for shelves with several.

TestTheSameBytesUnderTwoNamesCountOnceForEach shows it.
