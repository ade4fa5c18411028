# An open field or question overwrote what the console had never shown

**Found by** an outside test of the console in a browser.

**How it showed.** With two consoles, one overwrote the other's rate or marker. A typed title was thrown away once the focus had moved on.

**Cause.** Those controls named the newest version of the decisions, and not the one that their field or question showed.

**Fix.** A field names the version at which its editing began. A question names that of the click, or of the origin's 409. A changed title stays until it is saved, and a refusal says what stands now.

**Test.** TestAFieldOrAQuestionThatWasOpenOverwritesNothingNewer.
