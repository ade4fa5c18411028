# The Archive page claimed more than it knew

**Found by** an outside test in a browser.

**How it showed.** The replay said "This is all that has been archived" after 25 of 155 s. The page went on saying that the origin confirmed the list after the origin had stopped. It offered a ZIP file that was then refused, and its player was silent while no keeper answered.

**Cause.** The end of the replay went only by the playlist, and the lines about the list were written once and never cleared.

**Fix.** Each of those lines comes from the latest answer, and goes when a request fails. A list that is not current says first that the archive may have more. The player says after 3 s that it waits, and starts by itself when keepers return.

**Other options and wrong turns.** Asking for the show's list every 5 s would cost keepers megabytes each time. The page asks when the files' list changes its standing.

**Test.** TestTheArchivePageSaysOnlyWhatItsLatestAnswerShows, TestTheArchivePageWordsItsEndAndItsOfferByTheAnswer

**Cost.** One more request each time that the page looks beyond the replay's end.
