# The pages had small faults of tokens, languages and layout

**Found by** an outside test of the pages.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A wrong `#token=` locked the owner's settings. | It was stored unchecked. | It replaces a stored token only once umbra has accepted it. | TestOnlyTheRightTokenInTheAddressReplacesTheOneThatAPageHas |
| On 500 kbps, a page in another language was empty for 13 s. | Every script waited for the language's file, which is asked for after the program. | The page starts in English after 1.5 s, and changes when the file has come. | TestAPageSpeaksEnglishUntilItsLanguageHasCome |
| "2 Go" was refused, and five refusals of settings stayed in English. | Octets were unknown, and the sentences were missing. | Both were added. The system's own error texts stay as they are. | TestAFrenchPageTakesFrenchUnitsAndRefusesInFrench |
| On a laptop, the reason for the small picture was out of view. | The picture left room only for the notice about relaying. | It leaves room for each. | TestTheSmallPicturesPagesKeepWhatMattersInView |
| In a frame of 360x300, an announcement left 42 px for the picture. | Nothing else gave way. | The texts shrink, and the switch for saving data is hidden meanwhile. Moving the notice about relaying out of the frame gave more room, but that must stay in view. | The same |
| Phones were thanked for passing the stream on. | All got one sentence. | It thanks only for watching. | The same |
