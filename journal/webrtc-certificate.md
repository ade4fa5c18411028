# One certificate for every program, and signalling through the tree

## The problem

A browser must know a program's DTLS fingerprint before it connects, and two browsers must swap ICE passwords and fingerprints. There is no signalling server.
A published page must outlast its peers' restarts. Contacts fill the tree's control messages, so each byte in one is costly.

## The fingerprint

| Design | Bytes in a contact | In a link | After a wiped disk |
| --- | --- | --- | --- |
| A certificate for each program. Not built. | 32 more, where a contact over IPv4 has about 35 | 52 characters for each address | The page is stale |
| One derived from the peer's key. Not built. | The same, as the ID is only a hash | The same | The page is stale |
| **One for all, with a public key** | None | Nothing: old links work | It works |

DTLS would prove only that the far end has the key that a contact names, and the lane's Noise handshake proves that already. So nothing is lost that UDP has.
The certificate's bytes are a constant. Making them at each start would tie published pages to the way in which one version of Go encodes a certificate.

## Who is the DTLS client

In the prototype the program was the server, and a browser had its first answer after three round trips only by skipping DTLS's cookie, which amplifies: a check of about 100 bytes and a
ClientHello bring a flight of 600 or more. As the client, the program sends its ClientHello of 127 bytes with its first STUN answer of 64. The browser pads its check to 292 bytes, so
nothing is amplified and no cookie is needed. Measured at 80 ms, Chromium could send after 210 to 340 ms. The program got 1,634 bytes and sent 1,017, with two extra checks and a repeated hello.

One trap: the browser's first packet arrives right behind its Finished, before the handshake's goroutine has made the keys. A link keeps up to six such packets.

## Introductions

| The browser dials | Design | At 80 ms |
| --- | --- | --- |
| A program behind a NAT | Connect to the introducer, learn the port by STUN, and send an Introduce. Not built. | Two more round trips, and a handshake for the introducer |
| | **Name the introducer as a second ICE candidate,** with the target's ID in the user name | 400 to 530 ms, and no state at the introducer |
| A browser | Keep a connection to some program for signalling. Not built. | It would save two round trips, but each of 150,000 browsers would hold one |
| | **Connect to the target's introducer, while the new connection learns its port** | 760 to 910 ms, of which 480 to 570 are signalling |

These are single runs on a busy machine, from the start of the connection until it could carry datagrams.

## What went wrong

- A program learns that it is open from a stranger's datagram, and at first browsers were left out as strangers. A relay whose only other neighbours were browsers then
  stayed "behind a NAT", and a browser behind a symmetric NAT queued for ever beside its six free slots. A browser now answers such a test with a connection, if no program can.
- A browser at first probed its NAT only once it was connected to two programs. That is too late for a phone, which spends seconds on parents that it cannot reach. It now probes at the start, and
  pays for each STUN answer with a padded check. A dial ends as soon as the result rules it out. That took the mean join p99 of 18 simulated seeds of `browsers` from 5.2 to 4.6 s.
