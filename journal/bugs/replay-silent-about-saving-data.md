# The replay played the full picture to a viewer who saves data, with no word

**Found by** an outside test of the pages.

**How it showed.** With "Save data" on, a marker or "Watch it again" played the full picture.

**Cause.** The archive has no small picture, and the replay never looked at the switch.

**Fix.** Both replays say that they have only the full picture.

**Test.** TestTheReplayTellsAViewerWhoSavesDataWhatItCostsAndLeadsBack and TestTheSmallPicturesPagesKeepWhatMattersInView

**Cost.** None.
