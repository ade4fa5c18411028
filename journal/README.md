# The design journal

Each entry records one decision: the problem, the options that were tried, and their numbers. Entries describe
the code as it was then, so a path or a name in one may have changed since. The [manual](../README.md#docs)
describes the product as it is today.

## Background

- [What umbra takes from earlier work](01-prior-work.md)
- [The baseline that umbra is measured against](baseline.md)
- [What breaks first at a million viewers](a-million.md)
- [Where the time goes](where-the-time-goes.md)
- [The figures of the first release](first-release-figures.md), and [those up to the sixth](earlier-figures.md)
- [Each release beside the last one and the baseline](release-comparison.md)

## Encoders, players and pages

- [Sending from the field](sending-from-the-field.md)
- [Keeping what is not archived](keeping-what-is-not-archived.md), and [the origin as a debtor](the-origin-as-a-debtor.md)
- [Making the small picture](small-picture-source.md)
- [Two pictures in one player](two-pictures-one-player.md)
- [Planning for two pictures](small-picture-plan.md), and [the bounds of a plan](plan-bounds.md)
- [Reading encoders as byte streams](ingest-byte-streams.md)
- [The last frames of an SRT stream](srt-last-frames.md)
- [An encoder that is late, and one whose clock drifts](source-backlog.md)
- [An encoder's queue gets a date](encoder-queues.md), and [what ingest may drop or publish](what-ingest-may-drop.md)
- [All the time that a picture is held counts as its age](held-pictures.md)
- [Each second that an encoder hands over is archived, lost or unknown](accounting-for-seconds.md)
- [The end of a replay](replay-end.md), and [its breaks](replay-breaks.md)
- [Cutting between telescopes, and notes for the audience](telescopes.md)
- [HLS that is the same on every gateway](gateway.md)
- [How a chunk is cut into MP4 fragments](fragments.md)
- [Joining chunks into one stream for players](players.md), and [what was tried for their remaining faults](players-limits.md)
- [Keeping the browser's picture close to live](picture.md), [going back during the show](going-back.md), and [the past from other peers](the-past-from-peers.md)
- [Building and shrinking the browser's WebAssembly](webassembly-build.md), [the replay in a browser](browser-replay.md), and [the replay for a crowd](replay-for-a-crowd.md)
- [From the tap to the picture](browser-join.md), [a fast start on a slow line](fast-start.md), [what a browser costs](browser-cost.md), and [the page of a phone that relays](phones-page.md)
- [The console's picture of the tree](console.md), and [counting people](counting-people.md)
- [The console's list of servers](fleet.md), and [the event's report](event-report.md)
- [The origin behind its servers](hidden-origin.md)

## Sending the stream

- [Sending a chunk in signed slices](slices.md), and [how large a slice should be](slice-size.md)
- [Never using a chunk number twice](numbers.md)
- [Why viewers said "behind" when they were not, and "live" when they were behind](stale-states.md)
- [When a backup origin takes over](takeover.md)
- [Paced UDP with repeats on request](transport.md)
- [A Noise handshake in place of QUIC](handshake.md)
- [What goes first on an uplink](uplink-order.md)
- [Sharing a line with other traffic](good-neighbour.md)
- [Where the bytes beside the stream go](bytes-beside-the-stream.md)
- [How much a peer may send](upload-budget.md)
- [One relay and hundreds of children](many-children.md)
- [Filling 10 Gbps from one process](filling-a-server.md)
- [A peer's event loop](peer-loop.md)
- [Protocol 2](protocol-2.md)
- [Port mapping](port-mapping.md)
- [Between browsers: RTP, or several data channels](browser-carrier.md)
- [One certificate for every program, and signalling through the tree](webrtc-certificate.md)
- [Sending on a data channel without an SCTP stack](data-channel-sender.md)
- [When a carrier counts as working](working-carrier.md)

## The tree

- [The small picture's tree](small-picture.md), and [one upload for both pictures](small-room.md)
- [Rushes and reloads](rushes-and-reloads.md)
- [When a viewer changes picture](changing-picture.md)
- [Finding a free slot](offers.md), and [the queue](admission.md)
- [Admission in a standing shortage](waitlist.md)
- [Phones that relay](phones-that-relay.md)
- [The handshakes of a million viewers](roster.md)
- [Permits, and the reserve](permits.md)
- [Joining without the origin](entry-peers.md), and [in the largest crowds](large-rushes.md)
- [Credit: leaves lend their time](credit.md)
- [One ledger for a peer's upload](ledger.md)
- [One relay for each line](line-leases.md)
- [One copy for each building](buildings.md)
- [How many children a relay takes](fill-level.md)
- [The least upload that carries a crowd](thin-crowds.md)
- [Counting room by who can reach it](room-by-reach.md)
- [Several viewers behind one uplink](shared-uplinks.md)
- [Those who are watching come before joiners](viewers-before-joiners.md)
- [Moving strong peers up](promotion.md), and [whether their age should count](capacity-and-age.md)
- [How long a silent parent is given](silence-timeout.md), and [timeouts that follow the line](adaptive-timeouts.md)
- [Recovery when the whole tree is late](late-recovery.md)
- [Uploads that are wider than any downlink](narrow-downlinks.md)
- [When a tenth of the peers misbehave](bad-peers.md)

## The archive

- [Storing files in shelves](archive-shelves.md)
- [Five copies, and halves for the night](archive-copies.md)
- [Decisions that no origin can miss](sure-decisions.md)
- [Telling a restart from a rollback](boot-note.md)
- [Any start may be from an old disk](any-start-may-be-old.md)
- [A computer answers only for a brief break](only-a-brief-break.md)
- [Who may still owe the archive something](who-still-owes.md)
- [Counting hosts that strangers reach](hosts-that-strangers-reach.md)
- [One rule for every deletion](archive-deletion.md)
- [Making room for new items, and not waiting for dead keepers](archive-room.md)
- [A random model of keepers that have room](keepers-with-room.md)
- [Keeping an item on the hosts that acknowledged it](archive-acknowledged.md)
- [Damaged version numbers, and chunks that have no entry](archive-recovery.md)
- [What the operator is told about keepers](archive-roll-call.md)
- [Only a current list may call anything absent](archive-current-lists.md)
- [Keepers that leave the stream, and a monthly cap](volunteers-traffic.md)
- [Repairing without waiting for gossip](archive-urgency.md)
- [Copying popular files on demand](archive-demand.md)
- [When a list may be short](archive-doubt.md), and [what it is complete for](archive-checkpoints.md)
- [Telling which files can be fetched](archive-availability.md)
- [Which version of a name is the newest](version-order.md)
- [Saying "archived" and "newest" only of what was checked](archive-checked-now.md)
- [Acks that grow stale before an item is announced](archive-stale-acks.md)
- [Replacing a damaged copy from its own sound pieces](archive-sound-pieces.md)
- [Adding beside a live feed](station-yield.md)
- [The replay with almost no upload](replay-narrow.md)
- [Queries over a million files](archive-queries.md)
- [Withdrawals, editions and mirrors](editions.md)
- [How a viewer finds the archive](viewers-learn-keepers.md)
- [When the origin's disk fails](origin-disk.md)
- [The speed of adding and fetching](archive-speed.md), and [the archive at its full count](archive-at-full-count.md)
- [Pieces over TCP between fast peers](archive-tcp.md)
- [Smaller frames](smaller-frames.md)
- [Why a keeper's memory grows](keeper-memory.md)

## Testing

- [The checker](checker.md)
- [Measuring the tree truly, and comparing two builds](true-measures.md)
- [Bounds on the simulator's excuses, and what they showed](bounds-on-the-simulators-excuses.md)
- [What was fixed after the fifth release, and what was not](after-the-fifth-release.md)
- [The second pass over the fifth release's bugs](second-pass-after-the-fifth-release.md)
- [The third pass over the fifth release's bugs](third-pass-after-the-fifth-release.md)
- [The fourth pass over the fifth release's bugs](fourth-pass-after-the-fifth-release.md)
- [The first pass over the seventh release's bugs](first-pass-after-the-seventh-release.md)
- [The promises, listed and checked from outside](promises-from-outside.md), and [the new ones under load and faults](record-of-the-new-promises.md)
- [A breach is no exception](breaches-and-exceptions.md)
- [The lab's switch](lab-switch.md), [the lab on many machines](lab-machines.md), [the crowd on them](crowd-on-machines.md), and [hundreds of real pages](pages-on-machines.md)
- [The simulator's engine](simulator-engine.md), [fitting a million viewers into one machine](simulator-million.md), and [the archive in the simulator](simulator-archive.md)
- [What random fault schedules found](random-faults.md)
- [The rules of the slots, checked at every step](slot-invariants.md)
- [Where the tests' time goes](test-time.md)
- [Tests that fail by chance](steady-tests.md)
- [Switching each rule of the tree off](switching-rules-off.md)
- [Sleep, other systems and Firefox](other-systems.md)

## Decisions behind the fixes

- [`add` publishes nothing on a guess](add-needs-proof.md)
- [Mirrors get only answers that are safe for any mirror](mirrors-get-only-safe-answers.md)
- [What "archived" and "listed" rest on](proof-of-lists-and-copies.md)
- [What stays open in the archive, and why](archive-left-open.md)
- [Viewers that are falling behind go before joiners](late-viewers-first.md)
- [A full tree after a fault](a-full-tree.md), and [the target scenarios at their full size](full-size.md)
- [Fixes to the tree that were undone](fixes-that-dealt-the-seeds-anew.md)
- [Pieces take turns on a line](line-turns.md)
- [The operator's decisions are merged, never copied](merged-decisions.md)
- [Decisions are one log, and a control has a version and a deadline](decision-log.md)
- [A second is off air if any of its pictures was made between an end and a reopening](off-air.md)
- [One function says whether a second was on air](one-verdict-on-air.md)
- [The two origins read each other's archive](origins-keep-in-touch.md)
- [Delays that umbra cannot take back from a player](players-that-keep-delay.md)
- [The source says how old a chunk is](source-time.md)
- [Two things that keepers must tell about strangers](strangers-and-keepers.md)
- [Faults of the origin that have no complete fix](what-an-origin-cannot-know.md)
- [An origin that hears no earlier peer waits for its operator](no-earlier-peer-no-secrets.md), and [one gate for the secrets on a disk](one-gate-for-secrets.md)
- [What was shown is recorded](what-was-shown.md)
- [The origin that serves the audience acts](who-acts.md)
- [Runs form a signed chain](chain-of-runs.md)
- [A sender's late seconds](late-seconds.md)
- [Readers prove their answer, or say that they doubt it](readers-prove-or-doubt.md)
- [An end grows old](an-end-grows-old.md)
- [A viewer names only the causes that it has seen](causes-that-were-seen.md)
- [The counts say what they lack](counts-say-what-they-lack.md)
- [Paths across a LAN](paths-across-a-lan.md)
- [The viewer's states](viewer-states.md), and [taking the standby or the refuge away](standby-and-refuge.md)

## Bugs

The entries about single bugs have [an index of their own](bugs/README.md).
