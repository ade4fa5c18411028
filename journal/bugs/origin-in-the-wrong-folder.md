# An origin in the wrong folder warned nobody

**Found by** an outside trial of a club's whole event. The usual command, with its relative `--data`, began a new broadcast at the same address. The published page said "Every place is taken".

**Cause.** Each question to the origin names its broadcast, but only the counts were filtered by that. The origin answered such callers as its own.

**Fix.** It leaves them unanswered, so they try the link's other origin and say "Not connected". Its console raises `other-link`, with the folder's whole path.
No signed answer is possible, since the caller would not know the key, and an unsigned one would let anybody tell viewers that their link is wrong.

**Wrong guess.** The first test expected the viewer's state never to be `queued`. A viewer has that state after a while even with the origin off, and says beside it that nobody answers.

**Test.** TestAnOriginThatIsStartedInTheWrongFolderSaysSo.
