# A keeper that retired after `close` kept its last shelf for 45 s

**Found by** an outside record of a whole event.

**How it showed.** A retiring keeper handed over all shelves but one within 2 s, and needed 50 s for that one.

**Cause.** It was a station's upload from after the closing, which no keeper had acknowledged. Such a shelf is kept for 45 s, in case its entry is on its way.

**Fix.** A keeper that has a closed archive's whole list knows that no entry can come, and does not wait.

**Test.** TestAnUploadThatCameAfterTheClosingDoesNotHoldUpRetiring
