# What was shown is recorded

Two origins can sign one second twice, or sign different pictures for it. The replay used to choose by counting chunks and comparing times. It now has three records to go by.

| Record | Where | Read by |
| --- | --- | --- |
| Whether any viewer was given the chunk | A signed flag, and the chunk's entry | The replay and `export`, which prefer what was on air |
| A print of its pictures | The chunk's entry | The same, to find a second that two origins signed, whatever their numbers and clocks |
| A checksum of the pictures that it continues | A box in each chunk that has no keyframe | Players and `export`, to go on at another origin without a keyframe |

The show changes origins once for each epoch. It does so where that keeps most seconds that were on air, then most seconds, and then at a keyframe.

| Option | Why not |
| --- | --- |
| Have every viewer compare prints | It would hash each chunk a second time. The origins agree on their dates instead, so that places and times no longer contradict each other. |
| Trust places for the first seconds after a takeover | A viewer whose own origin had missed some of the source would go back in time. |
| Trust times between runs on different clocks | A computer that starts with no network may be hours out, and would hide that much of the show. Only equal pictures drop what was on air. |
| Drop all that nobody was given | A backlog, or a show with no audience, is still the only copy of those seconds. |
| Go back and forth between epochs | Players, exports and the browser rely on rising numbers. |

A keeper counts as a viewer until [the census shows](bugs/export-follows-side-without-people.md) that the people are elsewhere.
