# A neighbour's TCP connection could take a viewer's stream

**Found by** a review of the threat model.

**How it showed.** A router numbers its UDP and TCP ports apart. When a connection came from the address that a viewer had for UDP, the relay sent the viewer's datagrams into it. That could also happen by chance.

**Cause.** The TCP carrier and the WebRTC carrier chose their connection by the remote address alone.

**Fix.** A path now says whether its peer was heard over UDP. A lane keeps the path of its last authentic packet, and an answer takes that of its question.
Such a path never leads into an accepted TCP connection, or into a WebRTC link that runs over one. The neighbour's connection works too, since it may be an honest viewer's.

Closing a connection when UDP comes from its address was rejected: a forged datagram would then cut a viewer on TCP off.

**Tests.** TestAConnectionDoesNotTakeTheDatagramsOfAViewerOnUDP, TestALaneKeepsToItsCarrierWhenAnotherHasTheSameAddress and TestALinkOverTCPDoesNotTakeTheDatagramsOfAViewerOnUDP.

**Cost.** Every program now remembers the paths of its last 4,096 to 8,192 askers, which only one that listens on all addresses did before.
A first dial still goes by the address alone, so such a neighbour can make one dial to that address fail.
