# A viewer stayed on TCP, and on a dead connection

**Found by** an outside test of the live tree, on real processes.

**How it showed.** After an outage of 20 s, home relays stayed on TCP, where they relay nothing. A viewer on TCP whose address changed needed 16 s to play again.

**Cause.** UDP was tried again only along with a question, and a viewer that is being fed has none. A connection closed only after 15 s of silence.

**Fix.** A program on TCP sends its parent a question of its own over UDP, at once and then every 10 s. A connection that has left a question unanswered for 3 s is dialled afresh.

**Tests.** TestViewerThatHasNothingToAskComesBackToUDP and TestAConnectionThatAnswersNoQuestionIsDialledAfresh.

**Cost.** 0.7 kbps from each program on TCP, which a network that blocks UDP drops. The tree does not count it against `--max-upload`.
