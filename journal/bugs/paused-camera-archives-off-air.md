# A paused camera's pictures from after the end were published

**Found by** an outside test of sending from the field.

**How it showed.** A camera whose timestamps count frames paused across an end, and 5 s from off air were archived. At half its frame rate, 55 s were.

**Cause.** A sender's late seconds were judged by their dates alone. The live stream knew when a date could not be trusted, and had refused them.

**Fix.** A second's file says when its first and last pictures came, and why they were late. That is amended once later seconds show the reason. The origin takes a second only if it was on air by every reading that is still possible. If the readings disagree for good, the sender keeps the second and exits with 1. A tape whose clock was never compared with an origin's is treated so too, if the show was ever off air.

**Other options and wrong turns.** A second outside test found that `--accept` did nothing for such seconds, and that a camera which slowed within a second still had 3.3 s published. Only a second's first picture could be late. Now one that falls over 1.25 s behind needs an explanation too, at a sender and at an origin. A camera that has lost less than that still goes by its dates.

**Test.** TestAChunkThatFallsBehindAcrossTheEndWaitsForItsExplanation, TestALateSecondIsWantedOnlyIfItWasSurelyOnAir, TestWhyASecondCameLateOutlastsACrash and TestADoubtfulSecondWaitsForItsExplanationAndIsThenKept.

**Cost.** Such seconds need the user's `--accept`, even if all clocks were right.
