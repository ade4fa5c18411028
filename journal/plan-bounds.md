# The bounds of a plan

**Problem.** `umbra plan` printed single counts from average uploads. One crowd of its test missed them by over 2% of the crowd, and nothing told the operator how far to trust them.

Each option was held against 24 random crowds of 200 to 600 in the simulator, with no slack. None had been used to fit the model.

| Option | Crowds outside the printed range | Why |
| --- | --- | --- |
| A fixed margin, such as 3% of the crowd | Not built | The test's 200 computers differ from their average by more than that by chance alone, and 50,000 do not. |
| Two standard deviations of the uploads, a tenth of the slots and 1% of the crowd, over three orders of arrival | 2 of 24 | One had 386 on the small picture, for at least 395. The other had 105 with no picture, for at most 6, and 235 on the full one, for at least 322. |
| The same, with two more causes in the worst case (chosen) | 0 of those 2, and the other ranges only grew | See below. |

The guess that chance explained the misses was wrong. The second crowd had only browsers and no server, and showed two causes that the model lacked.

- Its 105 dark viewers were exactly as many as were behind symmetric NATs. They can reach only the origin, whose slots the first comers held with the full picture. The worst case now takes those slots away from them.
- A relay behind a NAT feeds nobody until an open host introduces it, and the origin introduces few. The worst case now counts only as many relays as can be introduced.

The small picture's bounds follow from the other two, which replaced a search over 41 steps of luck.

**Cost.** The ranges are wide where the model knows little. That crowd of browsers with no server gets 0 to 77% at full quality, and played 39%.
For 200,000 with 20 servers the plan says 35 to 51%, and up to 4% with no picture. The advice on servers still takes average uploads.
