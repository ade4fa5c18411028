# A viewer of the small picture had the wrong time, programme, state and audience

**Found by** an outside test of the pages, and one of the whole system.

**How it showed.** After a sleep there was no countdown and no announcement. An end brought back the notes of an earlier run. A restart of the origin turned "ended" into "behind". Before the show, a page that saved data said that every place was taken. "Watching" left out the small picture.

**Cause.** Each came from the full picture's node, which has no place and hears nothing. The small root signed its first bulletin before it knew of the end. A bulletin counted only its own tree.

**Fix.** The clock is the one that was set last, and the notes and the audience are the newest of either picture. An idle source is told by whichever node has a place. The small root asks the full one about the end until it has a slice. Bulletins count the people in both pictures.

**Test.** TestAViewerOfTheSmallPictureKnowsTheTimeAfterASleep, TestAnEndBringsBackNoEarlierRunsNotes, TestARestartTakesNoEndFromTheSmallPicture, TestASaverThatComesEarlyWaitsForTheSourceAndNotForRoom and TestTheAudienceIncludesTheSmallPicture.
