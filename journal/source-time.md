# The source says how old a chunk is

Lateness, the budget and the backlog used to be guessed from arrival times, in four places. They now follow from two figures that the source gives with each chunk:
when it was made, and how much of the source's time has passed since the last one.

| Question | Answer |
| --- | --- |
| When was a picture made? | At its timestamp, counted from the picture that came soonest after its own. |
| What if the source's clock paused, or runs slow? | A backlog shrinks or grows. Lateness that stays within 50 ms for 4 s is therefore none, and is forgotten, unless the pictures' sizes explain their arrivals and the line is never idle. Lateness that grows by up to a tenth is forgotten if their timestamps explain them, or the line is idle at times. |
| Was a late chunk on air? | By its date if the lateness falls, or grows at the pace of the bytes, or the origin holds the source. By its arrival if the clock paused, or the lateness grows at the pace of the timestamps. |
| What if there are no timestamps? | A chunk counts as a second. Two intervals at the source's own pace clear any lateness. A new connection is taken to be on time. |
| Is a chunk too large? | The budget is kept on the source's clock. |
| Can the tree take it now? | A second budget is kept on the origin's clock. A late source waits for it. |
| Is it too old to show? | If it is over 6.5 s old, and the source gains at least a quarter of a second each second, or waits for the budget. Showing resumes at an age of 2.5 s. |

| Option | Why not |
| --- | --- |
| Never show a chunk that is too old | A line with little to spare, or an encoder whose clock paused, would leave viewers with no picture for minutes. They get the picture, and say that they are behind. |
| Queue the backlog in the origin | The source's own flow control already does that, and a chunk must be saved before its last slice leaves. |
| Archive chunks that are over the rate | Keepers' room is planned from the rate. They are counted. |

Three things cannot be known, because the bytes and their arrival times are the same either way.

| Input | It may be | It is taken for |
| --- | --- | --- |
| Pictures all of one size, late by a steady amount | A paused clock, or a backlog on a line within 2% of the stream's rate | A paused clock |
| Pictures that come in step with timestamps at 90% of real time or more | A slow clock, or an encoder that queues its input without limit | A slow clock for its dates, and a queue for what viewers are told |
| The same, under 90% | Either | A backlog. The console warns, viewers say that they are behind, and an end or a reopening goes by the arrivals. |
