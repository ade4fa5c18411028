# The replay dropped played seconds whose keyframe another telescope had displaced

**Found by** a load test of the whole system, with keyframes 3 s apart.

**How it showed.** Around a takeover, `export` called one second `displaced`, and the two after it `no-keyframe`. Sixteen viewers had played those two.

**Cause.** The other origin had shown another telescope in the keyframe's second. Each second got its place without regard to those that need it.

**Fix.** A sender's live second in the show brings in the earlier seconds of its tape, back to its keyframe.

**Test.** TestAPlayedSecondKeepsTheKeyframeThatItNeeds

**Cost.** The replay can go back by up to one keyframe interval there, as viewers do at a cut.

**Later.** In the same run, two more played seconds lacked a keyframe that was never archived, after faults at both origins. The console counted three lost chunks. That has [its own entry](keyframe-before-the-choice.md).
