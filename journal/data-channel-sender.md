# Sending on a data channel without an SCTP stack

## The problem

A browser that cannot receive RTP gets the stream on a data channel, which is SCTP inside DTLS. That may be every iPhone, so a relay must feed as many that way as a media server does, at under 300 kB each.

## The designs

**pion/sctp over pion/dtls** (commit 3674818), with a floor under its window so that loss does not slow it. Each datagram is copied through queues and goroutines, is tracked until it is acknowledged,
and leaves in a system call of its own.

**Only what an unordered channel with no repeats needs** (commit 08aaccc). pion/dtls still shakes hands. The link then keeps the keys, and seals each record where it lies in the socket's outbox, so
datagrams leave in trains. It answers the browser's INIT and heartbeats, acknowledges everything, and tells the browser to skip each gap that it reports. That is about 330 lines, with no timer, queue or goroutine.
The lane above already paces and repairs. The replay's reliable channel still uses pion/sctp.

`tools/relaybench -by channel` on one machine with 8 AMD EPYC cores, at commit 6336aac with either package:

| Design | Children | For each core | Memory for each |
| --- | --- | --- | --- |
| pion/sctp | 30 | 90 | 463 kB |
| Our own | 30 | 357 | 197 kB |
| Our own | 400 | 773 and 816 | 27 kB |

With 30 children, the relay's own costs weigh heavily on both columns. With 100 on a busy machine, pion/sctp did not get all of them playing within a minute. MediaMTX fed 250 to 270 a core by RTP in the same run.

The project prefers libraries, but this one missed the aim by a factor of three, and by design. The stand-ins in the tests use pion/sctp, so the two are checked against each other.
Chromium and Firefox each played for a minute over it at 160 ms and 2% loss, with no gap.

## What went wrong

- `State.RemoteRandomBytes` in pion/dtls gives only 28 of the 32 bytes, so the first keys were wrong. They now come from the form in which it saves a connection.
- RFC 3758's parameter does not switch skipping on in every receiver: pion/sctp looks only at the list of supported extensions. Without skipping, it stalled some 8,500 chunks after the first loss, which
  is 40 s into a show. Short tests passed. The INIT ACK now has both, and TestChannelGoesOnThroughLoss runs beyond that point.

## What is left

A program feeds half as many browsers as programs. Browsers get datagrams of 1,200 bytes and not 1,432, and each is sealed twice. On loopback the sender also pays for
cutting up each train, because the stand-ins, like browsers, read single datagrams. These shares were not measured apart.
