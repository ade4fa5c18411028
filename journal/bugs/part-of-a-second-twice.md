# Under heavy faults, viewers got a part of a second twice

**Found by** an outside test of the whole system. Its record was not kept, so a run with only faults of origins and senders was made to find it again.

**How it showed.** Two viewers played a second of 15 pictures. After two splits, the next run began with that second's first picture alone, one place further on.

**Cause.** A viewer compared a new run's first chunk only by its place, its date and all its pictures. A chunk that a stall or a cut had ended early matched none of those. Reading found four more cases of the kind:

- A sender's name for the second was ignored if the runs had different clocks.
- The rest of a second that was cut in two was compared only with the newest chunk.
- The small picture's bytes differ between origins, so no part was ever recognised in it, or across a change of picture.
- If the short part came first and had a keyframe, players got those pictures again with the whole second.

**Fix.** One function says whether a chunk begins in a second that another run has brought. It goes by the sender's name, or else by pictures and dates, or for the small picture by dates and lengths.
A viewer asks it of each of its last eight chunks, and a player at each change of picture. A chunk that completes the newest second is still played, from its first new picture.

**Test.** TestAViewerDropsAnyPartOfASecondThatItHasHad, TestASendersSecondIsNotPickedAgainInTheOtherPicture and TestPlayersGoOnInASecondThatTheOtherOriginEndedEarly

**Cost.** If two feeds' dates differ, the small picture can lose a short chunk at a takeover. It cannot be shown that the first record had the same cause.
