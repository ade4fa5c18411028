# `export --from` began too late while another telescope stood in

**Found by** an outside check of the clients' record.

**How it showed.** The file lacked up to 0.6 s after `--from`, and no event said so.

**Cause.** The span began with the latest of all chunks before that time, which could be a displaced one. The chunk that was on air had begun earlier, and so fell outside.

**Fix.** It begins with the chunk that the show has for that time.

**Test.** TestASpanOfTimeBeginsWithTheStandInsChunk

**Cost.** `export` puts the show together once more.
