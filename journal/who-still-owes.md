# Who may still owe the archive something

**The problem.** `close` cannot be undone, and it looked only at what had already reached the origin. A sender's backlog, an upload under way and the seconds on a silent backup were all shut out with exit 0.

**The invariant.** Each sender, each station and the other origin owes until it has said that it does not. One list holds their last words. It is saved, the two origins share it, and both `close` and the Archive card go by it.

| Choice | Why |
| --- | --- |
| An entry is one run, and not one telescope | A spare laptop that owes nothing must not answer for the first one's disk. |
| A later run answers for an earlier one on the same folder, or if it asks about that run's seconds | The first covers a run that was killed with nothing left, and the second a folder that was moved. |
| A run dates its own words | The origins can then merge their lists without comparing clocks. |
| A sender is done once its oldest second is from after the end | A camera that runs on always leaves a few seconds without a verdict, so the count alone never reaches zero. That word names the end, so a reopening makes the sender owe again. |
| An `add` that stops early still owes, until one with all of its paths has found its files | At first any exit counted as done, since its user has been told. But nobody watches a laptop shut down. |
| Checkpoints carry the list, behind their fields | They already reach every keeper, replace each other, and are read before a closing. Records in the catalogue would add two entries for each `add`, for good. The fifth release refuses a thirteenth field, and ignores what follows the twelfth. |
| The other origin must answer during the closing | Whatever it last said, it may have carried a show since. |
| A sender that is given up counts as a loss of unknown size | Its last count includes seconds that were archived since, or that the show did not want. |

**The price.** A backup that has been switched off must be started for the closing, or `--last-origin` must be given, and the card is not green while it is silent. A station makes one small call a second.

**What it cannot know.** A sender that has never reached an origin is on no list. Nor is one that was heard only in the last seconds before a single origin lost its disk, or only while no keeper was in reach. Their seconds stay on their own disks.
