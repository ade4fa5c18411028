# A fault of 3 s cost more with a small backup than with none

**Found by** the simulator. The setting and two earlier cures that failed are in [who acts](../who-acts.md).

**How it showed.** Twelve viewers that relay nothing, a first origin of 40 Mbps and a backup of 8 Mbps. The first origin is cut off or frozen for 3 s, and then takes the show back.

The earlier guess was that the first origin is too full. Printing its slots at each refusal showed that it was not. The causes, with the chunks lost after admission as each was mended:

| Cause | Fix | Cut, 24 seeds | Frozen, 12 seeds |
| --- | --- | --- | --- |
| | Before | 130 | 28 |
| It kept all its slots for 2,000 missing viewers: the number that stands for "unknown" had been added to the audience. It also refused those slots to viewers that were starving at the backup. | The two are kept apart, and a viewer that must move may have a kept slot. | 6 | 28 |
| A viewer left it before knowing that it had taken over, and so avoided it for 20 s. | An offer at the origin's address is never avoided. | 0 to 7 | 28 |
| After a freeze it went back by three chunks, where its viewers lacked four. | It goes back to the last chunk that it signed itself, by up to five. | 0 to 7 | 0 |
| Its children reported what the cut had lost, so it took their lines for narrow and sent slowly. | Losses that are reported just after a gap of 1.5 s in the reports are not judged. | 0 | 0 |

With all four, 60 cuts and 24 freezes lost nothing.

**Tests.** TestALongerFaultWithASmallBackupCostsNothing and the transcript `return-slots-are-for-viewers`.

**What failed.** Always going back by four or five chunks cured the freezes, and made 26 cuts cost 100 and 198 chunks, against 20. After a cut the viewers already have those chunks.

**Cost.** After a freeze, viewers that had moved to the backup are sent up to five chunks twice.
