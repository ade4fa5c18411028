# Five small faults of the pages

**Found by** outside tests of the pages, and by a tester in a browser.

| What showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With 36 screens on one program going back, each skipped half of the show. | The program kept decoders for 32 pages, and plays to 256. | It keeps 256. That costs up to two chunks of memory for each page that goes back. | TestAWholeSchoolThatGoesBackKeepsItsDecoders |
| A nearly full XFS drive cost all that the viewer had kept. | The store asked for the free room after closing each file, and XFS frees it a moment later. | It asks once, and counts what it has closed. | TestADriveThatFreesRoomLateCostsOnlyTheOldestFile |
| With "Save data", going back took four times the data, and said nothing. | A program gets only the full picture from the keepers. | The page says so. It still takes that data. | TestAViewerOfTheSmallPictureGoesBackToBeforeItJoined |
| The keys M, F and C did nothing on a keyboard of another script. | They were matched by letter. | There, the key's place counts. | TestTheKeysWorkOnAKeyboardOfAnotherScript |
| Beside three ticked files, the Archive page offered a command that fetched all 62. | The command goes by the filters. | It is not offered while files are ticked. | TestTheArchivePageFindsPreviewsAndZipsTheFramesOfAMoment |
