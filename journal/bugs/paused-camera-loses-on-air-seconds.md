# A paused camera's first seconds after a reopening were in no list

**Found by** an outside test of sending from the field.

**How it showed.** The camera paused during a break. Its next 4 s were archived, and were in no export or replay.

**Cause.** The origin found that they came on air, but signed them with their false dates. Readers leave out an unseen chunk that is dated off air.

**Fix.** Such a chunk is dated at the reopening.

**Other options and wrong turns.** The time of arrival is truer, but the next chunks may still have the camera's dates, and the dates would then go back.

**Test.** TestWhatCameOnAirIsNotDatedOffAir.

**Cost.** Several chunks can have one date.
