# "Keep the old stream key" revived a removed telescope's key without asking

**Found by** an outside test of the operator's tools.

**How it showed.** A folder was restored from a copy while the keepers were off. The console asked only about the token and the stream key, and a leaked telescope key then went on air.

**Cause.** The button releases all of the copy's keys, and its question named two.

**Fix.** The question and the warning's advice now name the telescopes too. They can be removed before the click.

**What stays.** An operator who confirms a copy that has a removed telescope revives its key until a keeper answers. Shutting all the console's telescopes out until then would stop a show whose operator has just vouched for its keys. No test covers the wording.
