# `authorise` made a station file for a revoked name

**Found by** an outside test of the operator's tools.

**How it showed.** After `revoke --telescope east`, `authorise --telescope east` wrote a file, said that whoever has it can add that telescope's files, and exited with 0.
The station found out only when its first `add` was refused.

**Cause.** `authorise` works without a running origin, and never looked at the catalogue, which is where revocations are.

**Fix.** It reads the catalogue's logs in the data folder, without changing them, and refuses a name that they revoke, in any case or Unicode form.
Asking the origin was ruled out, since it need not be running. So was a mark beside the stations' names, which would miss a revocation that came from a keeper, the other origin or an earlier umbra.

A folder that lacks the revocation, such as one just restored from its key, still makes the file. The origin refuses that station once it hears of the revocation.

**Tests.** TestARevokedNameGetsNoNewStationFile. TestARevokedStationStaysOut needs such a file, and now makes it in a folder that has only the key whenever the origin's refuses.

**Cost.** `authorise` reads the catalogue once, as the origin does when it starts.
