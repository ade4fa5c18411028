# A viewer said "behind" for 4 s after a takeover, though its small node knew the time

**Found by** the simulator, in schedule 70905.

**How it showed.** The viewer played the full picture 1.8 s from live.

**Cause.** The new run's clock was 45 s off. The full node's requests for the time went unanswered, while the small node's was answered at once.

**Fix.** A node whose stream lacks its run's time takes that from the other picture's answer.

**Test.** TestViewersHearOfAReopeningAtAFrozenOrigin.
