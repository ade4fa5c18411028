# The Archive card said "Nothing is at risk" while played seconds were on one disk

**Found by** an outside test of known losses.

**How it showed.** The show was ended at a backup that was cut off. The first origin [set aside 22 played seconds](origin-deletes-played-seconds.md), and only its log said so.

**Cause.** Nothing counted the files in `maybe-on-air/`.

**Fix.** Each origin counts the signed chunks there, and tells the other. The state is `set-aside` until the operator has moved or deleted them.

**Other options.** Replaying them would publish video from after an end, and umbra cannot know that an end was a mistake.

**Test.** TestTheArchiveIsNotCalledSafeWhileSecondsAreSetAside

**Cost.** `/status` has one more state, and the origins' report to each other one more field.
