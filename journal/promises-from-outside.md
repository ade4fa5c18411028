# The promises, listed and checked from outside

## The problem

Each feature's tests were written by whoever wrote the feature, and each tries that feature almost alone. No run had senders, two origins, both pictures,
a building, servers, a gateway and the archive under faults together. So a model that wrote none of the code listed the promises from the brief, the README and
the manual, before it read `docs/promises.md` or any code. It then recorded what clients of the real programs sent and got, and checked the record against the list.

## The list

| | umbra promises that | Stated in |
| --- | --- | --- |
| **Watching** | | |
| W1 | A viewer plays only what the origin signed, and the full picture is the encoder's own, bit for bit. | README, players |
| W2 | Chunk numbers rise strictly in each picture, also across a viewer's restart. A number and a run name one content for good. | README, http |
| W3 | Each missing chunk is reported as a gap, before the chunk that follows it. | README, http |
| W4 | An admitted viewer plays within 8 s of live, or says that it is behind. | README |
| W5 | When room is short, joiners wait and are told so, and those who watch keep their stream. Nobody moves down to make room for a joiner. | README, small-picture |
| W6 | A viewer recovers by itself, with no reload or restart. | watch |
| W7 | A viewer says "ended" only after the operator has ended the show. | broadcast |
| W8 | No peer sends more than its `--upload` or `--max-upload`. | commands, relay |
| **The small picture** | | |
| S1 | It is signed and ordered like the full one, shows the same programme, and is not archived. | small-picture |
| S2 | A viewer that waits, has a slow line or saves data gets it, and moves up by itself when it can. | small-picture |
| S3 | No change of picture shows a second twice. | small-picture, http |
| S4 | A viewer that saves data takes only the small picture, and relays nothing. | watch |
| S5 | If the origin's ffmpeg fails, the small picture is thinned, and ffmpeg is tried again. | small-picture |
| **Buildings** | | |
| B1 | Screens on one network share one copy of the stream. | school |
| B2 | Any screen can close, also the first, and the rest lose nothing. | school |
| B3 | No screen can alter the show for another. | school |
| **Two origins and the chain of runs** | | |
| C1 | The backup takes over in about a second, and no viewer plays a picture twice or goes back. Once they meet, exactly one origin acts. | backup, chain |
| C2 | The replay and `export` have each second that was on air once, in order. Otherwise `export` names it. | chain |
| C3 | Nothing that was made off air is played, or is in a replay, export, edition or list. | chain, send |
| C4 | A segment has the same name and bytes on every gateway. Their numbers rise, and a gateway that is cut off answers 503. | relay, chain |
| **Decisions** | | |
| D1 | The later decision holds at both origins. An origin that was off, cut off or on an old disk undoes nothing. | backup |
| D2 | Titles, announcements and markers reach viewers of both pictures. | direct, watch |
| D3 | A control that is refused, stale or over 3 s late does nothing. | direct, http |
| D4 | A cut takes effect at the next keyframe, and a telescope that stalls is replaced. | direct |
| **`umbra send`** | | |
| F1 | It exits with 0 only if every second is archived or not wanted, and deletes no other second. | send |
| F2 | Every second of the chosen telescope reaches the archive, however long the line drops. | send, chain |
| F3 | A drop of up to 4 s costs viewers no second. | send |
| F4 | A crash loses only the last few frames. | send |
| F5 | Only a holder of the telescope's key can send, and only to the link's origin. | send |
| **The archive** | | |
| A1 | "Archived" means that three keepers on different hosts, none the origin's, have it on disk. | README, keep |
| A2 | It can then be fetched bit-exact while at most two of them are down, with no origin. | README |
| A3 | Lost and damaged copies are replaced, and damaged ones are never served. | keep |
| A4 | Each command exits with 0 only if it did all that was asked. | fetch, add-frames |
| A5 | A list is complete for the times that it states, and a current list has everything. | fetch |
| A6 | The version that was added last is the newest. | add-frames |
| A7 | A confirmed withdrawal or revocation holds at both origins. | add-frames |
| A8 | An edition never changes, and a closed archive takes nothing more. | editions, fetch |
| A9 | A mirror deletes nothing on a list that is not current. | fetch |
| A10 | A keeper stays within its pledge and its monthly cap, and retires only once others have its data. | keep |
| **The console, the servers and the report** | | |
| O1 | Each person is counted once: on the full picture, on the small one or with none. | event-day, protocol |
| O2 | Both origins list every relay. One that is silent for 7 s is shown as gone, and the list outlasts a restart. | servers |
| O3 | Only a server with the pass, or at an address in the link, is listed as the operator's. | servers |
| O4 | The report never fills a hole with a guess, and says how much is unknown. It holds no address. | report |
| O5 | The report is whole on either origin once the two have met, also after the loss of a disk. | report |
| **Anywhere** | | |
| X1 | Every control needs the token, and `/status` holds no secret. | http |
| X2 | A signal ends a program with 0, and no fault of another peer crashes it. | commands |
| X3 | Data that an earlier release stored opens whole, and a newer version is never overwritten. | commands, formats |

`docs/promises.md` had nothing on `umbra send`, the servers' list, the report or the counts, and little on buildings, gateways and the small picture. It has them now.

## The method

One run has about 40 real programs, each in a network namespace with a shaped upload: two origins, two senders, four relays of which two are gateways, six keepers,
five screens behind one router, and viewers of both pictures. Stations add, withdraw and fetch files, and an operator cuts, marks, ends and reopens at either console.
The stream has 1 Mbps. Each picture carries its number as a bar code, so the checker can name it by its bytes in the full picture, and by decoding in the small one.

Faults last for two minutes, up to four at once. They are kills, pauses, restarts on old or empty disks, and cuts in one direction or both.
One kind of run has too little room instead, and one fault at a time that should cost no viewer a picture.
At the end both origins and two keepers are killed, and everything is exported and fetched.

The checker reads only the record. A record that passed was spoiled in 24 ways, one at a time, and the checker named each.

It does not check B3, D3, D4, F5, A9, A10 or X3, the closing of the archive, editions' contents, or the token. It has no browser, no lying peer, and no delay or loss on the lines.
The recorder and the checker are not in the repository.

## Results at 0b1b3777

Six runs had 235 faults, on 32 cores with a load average of 50 to 100. Four passed, and two did not. The later change to what a sender deletes, 02980cb7, was not checked.

No run lost anything that was called archived, or any of the 7,996 pictures that senders owed. No viewer played a wrong picture, or one twice. Every sender exited with 0.

| Promise | Finding | Runs |
| --- | --- | --- |
| O1 | With no fault, the console counted up to 45 people for 35, for 3 s, while a queue got its places. The same run at 884df82a counted 43. | 1, which failed |
| W8 | The backup sent 10.92 Mbps in one second, with an `--upload` of 10. The cause is untraced, and may be the machine's load. | 1, which failed |
| C3 | Viewers played up to 5.4 s from off air, when the show was ended while the origins were apart. That is a known issue, so the checker allows it. No export or list had those pictures. | 2 |

All 163 scripts that replay earlier bugs were run too, and 162 passed. The other could not tell, because I had started the scripts under `nohup`, so its program ignored SIGHUP. It passed twice without that.

Two scripts that passed in that run have failed in others:

- **A needless takeover by a small backup costs a viewer a second.** The first origin has 40 Mbps and 12 viewers that relay nothing, and the backup has 8 Mbps. The first freezes for 1.7 s.
  That failed in 0 of 3 runs at 2801a211, 7 of 7 at 884df82a, and 2 of 7 at 0b1b3777.
  I took the failure for a sure one and bisected with one run for each step. That named a commit which changes only the lab, so it is wrong. It shows only that the bug was there by 7058b17a.
- **After both origins lost their disks twice in about a minute, lists stayed "may be short".** That happened once, at 884df82a, where keepers lost disks too.
  For the five minutes until the run ended, `ls` and `get` by name exited with 1, though the lists had every item of the show and of the telescope that I compared.
  A `get --stream` had fetched nothing when it was stopped after a minute. I guess that an entry was signed and then lost with its disk, but did not confirm that.

## The second check, up to cd1b6558

Another model that wrote none of the product held the list against the manual again. These promises had changed:

| | umbra now promises that | Change |
| --- | --- | --- |
| W8 | A rush of joiners may push an origin slightly over its `--upload` for a second. | Weaker |
| F1 | A second that is not wanted is deleted only if the origin said so all the while it was made. Otherwise the sender keeps a copy. | Stronger |
| F4 | A crash loses only what could not be written yet. | Stronger |
| O1 | Nobody is counted twice, and the sum is a lower bound of a stated age. | Stronger for too many, weaker for too few |
| A7 | After a break of over a day, earlier stations wait until the operator vouches. | Safer, and less available |

### Method

The first recorder was lost, so this check has two smaller ones. Both run real programs in network namespaces, with shaped uploads.

- **The archive's run** has two origins, two relays, 29 viewers, eight keepers, stations and fetchers. Its five kinds have every fault, no lost disk, one origin's fault at a time, overlapping ones, or no fault.
- **The show's run** has `umbra send`, two origins, two relays, five keepers and 16 to 24 viewers of both pictures. An operator ends and reopens the show, and both consoles are read twice a second.
  It has 90 s of faults, or too little room, or neither. Its checker named each of 16 ways in which a good record was spoiled.

Neither has a building, a gateway, a browser or a second telescope. The 163 scripts that replay earlier bugs have those.
The show's checker asks nothing of the export within 1.2 s of an end or a reopening, or within 0.35 s before a sender is killed.

### Results

| Commit | Runs | Passed | The others |
| --- | --- | --- | --- |
| 7b36a5ea to 3c7e27dc | The show | 21 of 26 | The console counted too many: 27 for 24 with no fault, and four times 17 for 16 after one. |
| 14d7574c | The archive, and six scripts of random faults | 9 of 10 | Both origins lost their disks, and one restarted while it recovered. Stations and mirrors were then refused to the end of the run. f7f7e07d is the fix. The same seed passed once at 2801a211. |
| 14d7574c, e5fdb854 | Reopening after a restart, and stopping a sender that is 25 s ahead | 8 of 8 | |
| 3c7e27dc | The scripts of the tree and of two origins | 46 of 46 | |
| 63bc465b, which mends the counts | The show, with each seed that had failed | 4 of 4 | |
| 2be2d98e | The six scripts of random faults, on three seeds | 18 of 18 | |
| 2be2d98e | All scripts | 160 of 163 | Overloaded: viewers lost seconds in a shortage, and two could not tell. |
| 2be2d98e | The archive, in each kind | 0 of 5 | Overloaded: two were wrong, and three could not tell. |
| **cd1b6558, the last code** | The scripts of the tree, the archive and the origins, with those three | 95 of 95 | |
| cd1b6558 | The archive, in each kind | 4 of 5 | All 35 peers lost one second. |
| cd1b6558 | The show | 5 of 5 | |

No run lost anything that was called archived, or played a wrong picture. At cd1b6558 the show's runs had 77 faults. Five kills of the sender lost no picture, and none of 1,143 counts was too high.

**The overload** was a load average of 300 to 540 on 32 cores, since the whole test suite ran beside the check. Viewers fell behind and lost seconds even with no fault.
In the two wrong runs, 28 and 14 chunks that had been played were not archived at the end. Origins had lost their disks in both, and 52 and 29 chunks still waited.
One of the two also lacked a second in its replay, which was archived 0.8 s after the replay was read. The same seeds ran again at cd1b6558, with a load of 70 to 150.

**The lost second** was missed by the acting origin's feed, which broke for 0.7 s. The backup had it and archived it, but did not take over, so viewers were told of a gap.
The script puts that down to load, and says that it could not tell. I think that it is [the design](../docs/chain.md#seconds-that-only-one-origin-got), but did not try it on an idle machine.

My checker at first demanded that the first origin has the show back at the end, and so failed one more run. Two origins with the same upload rightly leave it where it is.
It now demands that exactly one acts, and the table counts that record as passed.
