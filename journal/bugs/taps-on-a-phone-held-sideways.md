# Taps went astray on a phone that was held sideways

**Found by** a tester in a browser. "Sound on" did nothing in 8 of 8 tries, a tap on faded controls pressed them, and the sound stayed off after the volume had been dragged to nothing.

**Cause.** The controls woke when the finger lifted, and the browser aims its click after that. By then the faded buttons could be pressed, and a rule for low frames had hidden "Sound on". Turning the sound on left the volume at zero.

**Fix.** A touch wakes the controls at its click, and the rule that hid the button is gone. Any way of turning the sound on raises a volume of zero. A marker also gives up the focus after a click, so that the keys go on working.

**Test.** TestAPhoneThatIsHeldSidewaysTakesEachTapAsItIsMeant. The marker's focus has no test.
