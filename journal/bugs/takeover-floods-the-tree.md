# A takeover sent an encoder's whole queue down the tree

An outside test of the sources found it. After a drop of 20 s the queue reached the backup first, and a viewer got 24 s of the stream within 5 s.

A takeover spared every chunk that had come lately from its limit of age, for viewers who wait at a later feed. A queue comes all at once. A chunk that was too old when it came is no longer spared,
and of a queue viewers get only the budget's burst of 2.5 s. With the usual 4 s the viewer got 9 s in 5, which was at the limit. It now gets 8, and the archive has the rest.

TestATakeoverShowsOnlyTheEndOfAQueue shows it.
