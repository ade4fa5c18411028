# A breach is no exception

**The problem.** A review of the documents found that many promises had gained an exception, often after a failing run. A reader could not tell a limit from a bug, and the pages disagreed.

**The rule.** [The promises](../docs/promises.md) are stated whole. One table there lists the known breaches, and each links to a known issue. A fix then deletes a row, and rewords no promise.

**Narrower wordings that stay.**

| Wording | Why it stays |
| --- | --- |
| An origin takes the secrets on its disk if no peer answers. | [No program can tell that rollback from a restart](what-an-origin-cannot-know.md#a-rollback-that-looks-like-a-restart). It is a known issue too. |
| A chunk's number names one content only together with its run. | Two starts of one copy cannot know of each other, and a number has only 53 bits. The clash has an expected failure. |
| The plan gives a range for a crowd of phones. | [The same inputs have very different outcomes](small-picture-plan.md#a-range-in-place-of-one-answer). The range's width is a known issue. |
| What goes to the local network is not upload. | It came with sharing in buildings, and has an upgrade step. |
| Addresses that join often get up to half of the turns when all wait. | It is a choice. Otherwise a school would never get a turn. |
| After a freeze, players skip to within 5 s. | It is [a choice](held-pictures.md). Otherwise they would stay late, and they cannot be told so. |
| Players get the small picture where the full one is missing. | That is what the small picture is for. |
