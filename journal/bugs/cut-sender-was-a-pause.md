# A sender's failed line counted as a pause of the show

**Found by** an outside test in a browser.

**How it showed.** The only sender was cut off for 30 s under 10 viewers. The console said "No picture 0" and "Dark 0%", and the report had 28 of about 280 s, or nothing if the show was ended meanwhile. Those who saved data were charted as waiting.

**Cause.** Nothing was owed while the source was idle, whatever the reason. The chart took those who save data from seconds on air, of which there were none. A first guess, that the viewers' meter failed as it does for dropped seconds, was wrong.

**Fix.** If a sender fell silent just before the source did, the origin itself counts each connected viewer's seconds as lost. With no source, the console counts everybody under "No picture" and shows no green zero. Each record's audience says how many save data.

**Test.** TestASilentSourceIsDarkOnlyIfItWasCutOff, TestOnlyASenderThatFellSilentOnAirMakesABlackout

**Cost.** A sender that is switched off without being stopped makes dark seconds until the show is ended. An encoder that sends straight to the origin still makes a time off air when it goes.
