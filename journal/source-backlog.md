# An encoder that is late, and one whose clock drifts

## A backlog after an outage

An outage of 2 s on an RTMP encoder's network becomes about 3 s with TCP's back-off, and all of it then comes at once.
The origin lets a source get 2.5 s ahead of its rate, so it dropped two chunks, for viewers and for the archive.

| Option | Result |
| --- | --- |
| A larger burst | A relay sends at about 1.2 times the stream's rate, so viewers get the backlog no sooner. Every peer would see its parent as seconds late. Not built. |
| Slow down every source that is over its budget | One that is simply too large would fall behind without limit, and be passed off as live. Not built. |
| Slow down a source only while it makes up for a pause | Chosen. The same outage costs no chunk, and the tree sees no larger burst than before. |

A backlog older than about 5 s could not reach viewers within 8 s. It takes the path that a frozen origin's backlog already had: the archive gets it, and viewers jump to live.

## SRT and a slow clock

SRT gives up on a lost packet when its time has come, by the sender's clock. The library never corrected that clock, so 100 ppm used up the usual 120 ms in 20 minutes.
The trial sets the sender's clock back by 180 ms within 15 s, and from 10 s later loses 4% of the packets. It has 1,350 pictures.

| Change | Exact pictures | Spoilt |
| --- | --- | --- |
| gosrt 0.14.0, which follows the drift | 1,246 | 86 |
| That, and a latency of 250 ms | 1,350 | 0 |

The library corrects once for each 1,000 acknowledgements, and by their mean, so it trails a drift as fast as the trial's. The longer latency covers that,
and costs SRT feeds 130 ms of lag. It would be no cure alone: at 100 ppm it would last 42 minutes.
