# `close` waited for three debts that nobody had

**Found by** a tester of the fixes to the closing, which had caused them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A settled debt came back after a restart and 1,024 more runs of `add`. | The full list forgot it, and an old checkpoint still had it open. | A run that some checkpoint names is never forgotten. | TestAnOldNoteRevivesNoDebtOnceTheListIsFull |
| A sender that was done owed again after a second End. | Each End had a new version. | One that follows an end without a break keeps that end's. | TestOnlyAnEndAfterAReopeningHasANewVersion |
| A file that was refused for a key near its end was owed for good. | It counted like any failed file. | A secret is no debt. | TestAFileWithASecretIsNoDebt |

The first fix for a file with a secret did nothing, as a later outside test showed. It read a note that the search never stored, and its test had set that by hand.
TestAddFindsASecretLateInALargeZIP now shows the whole path.
