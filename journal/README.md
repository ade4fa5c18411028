# The design journal

Each entry records one decision: the problem, the options that were tried, and their numbers. Entries describe
the code as it was then, so a path or a name in one may have changed since. The [manual](../README.md#docs)
describes the product as it is today.

## Background

- [What umbra takes from earlier work](01-prior-work.md)
- [The baseline that umbra is measured against](baseline.md)
- [What breaks first at a million viewers](a-million.md)
- [The figures of the first release](first-release-figures.md)
- [Protocol 3 beside the last release and the baseline](release-comparison.md)

## Encoders, players and pages

- [Reading encoders as byte streams](ingest-byte-streams.md)
- [The last frames of an SRT stream](srt-last-frames.md)
- [An encoder that is late, and one whose clock drifts](source-backlog.md)
- [Cutting between telescopes, and notes for the audience](telescopes.md)
- [HLS that is the same on every gateway](gateway.md)
- [How a chunk is cut into MP4 fragments](fragments.md)
- [Joining chunks into one stream for players](players.md)
- [Keeping the browser's picture close to live](picture.md)
- [Building and shrinking the browser's WebAssembly](webassembly-build.md), and [the replay in a browser](browser-replay.md)
- [From the tap to the picture](browser-join.md), and [what a browser costs](browser-cost.md)
- [The console's picture of the tree](console.md), and [counting people](counting-people.md)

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
- [One relay and hundreds of children](many-children.md)
- [A peer's event loop](peer-loop.md)
- [Protocol 2](protocol-2.md)
- [Port mapping](port-mapping.md)
- [Between browsers: RTP, or several data channels](browser-carrier.md)
- [One certificate for every program, and signalling through the tree](webrtc-certificate.md)
- [Sending on a data channel without an SCTP stack](data-channel-sender.md)

## The tree

- [Finding a free slot](offers.md), and [the queue](admission.md)
- [Permits, and the reserve](permits.md)
- [Joining without the origin](entry-peers.md), and [in the largest crowds](large-rushes.md)
- [Credit: leaves lend their time](credit.md)
- [One relay for each line](line-leases.md)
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
- [One rule for every deletion](archive-deletion.md)
- [Making room for new items, and not waiting for dead keepers](archive-room.md)
- [Keeping an item on the hosts that acknowledged it](archive-acknowledged.md)
- [Damaged version numbers, and chunks that have no entry](archive-recovery.md)
- [What the operator is told about keepers](archive-roll-call.md)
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
- [The speed of adding and fetching](archive-speed.md)
- [Pieces over TCP between fast peers](archive-tcp.md)
- [Why a keeper's memory grows](keeper-memory.md)

## Testing

- [The checker](checker.md)
- [The lab's switch](lab-switch.md), and [the lab on many machines](lab-machines.md)
- [The simulator's engine](simulator-engine.md), and [the archive in the simulator](simulator-archive.md)
- [What random fault schedules found](random-faults.md)
- [The rules of the slots, checked at every step](slot-invariants.md)
- [Where the tests' time goes](test-time.md)
- [Tests that fail by chance](steady-tests.md)
- [Switching each rule of the tree off](switching-rules-off.md)
- [Sleep, other systems and Firefox](other-systems.md)

## Decisions behind the fixes

- [What stays open in the archive, and why](archive-left-open.md)
- [Viewers that are falling behind go before joiners](late-viewers-first.md)
- [Pieces take turns on a line](line-turns.md)
- [The operator's decisions are merged, never copied](merged-decisions.md)
- [The two origins read each other's archive](origins-keep-in-touch.md)
- [Delays that umbra cannot take back from a player](players-that-keep-delay.md)
- [The source says how old a chunk is](source-time.md)
- [Two things that keepers must tell about strangers](strangers-and-keepers.md)
- [Faults of the origin that have no complete fix](what-an-origin-cannot-know.md)
- [What was shown is recorded](what-was-shown.md)
- [The origin that serves the audience acts](who-acts.md)

## Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test.

- [An origin that had missed a raise of the rate dropped two seconds in three](bug-absent-origin-rolls-back-rate.md)
- [`add` costs a live feed frames if its keyframes almost fill the modem's queue](bug-add-beside-large-keyframes.md)
- [`add` stood idle for minutes while it replaced a holder](bug-add-idles-while-replacing.md)
- [`add` took a new frame for a deleted one](bug-add-inode-reuse.md)
- [`add` published keys and tokens](bug-add-publishes-secrets.md)
- [`add latest/../flats` published another folder](bug-add-up-from-a-link.md)
- [A station waited 20 s for a keeper that had only restarted](bug-add-waits-for-restarted-keeper.md)
- [Joiners played on room that was only predicted](bug-admitted-on-predicted-room.md)
- [The archive's HTTP answers queued up, hung, or said the wrong thing](bug-archive-http.md)
- [A file could be out of reach of everybody in one address family](bug-archive-in-one-address-family.md)
- [A `get` did not wait for its bridge](bug-bridge-not-waited-for.md)
- [The count of archived chunks was too high with two origins](bug-archived-count-too-high.md)
- [Files could not be set aside from an archive on another drive](bug-aside-from-another-drive.md)
- [Authorising a station could fail while an origin started on a copied folder](bug-authorise-races-the-seal.md)
- [`authorise` made a station file for a revoked name](bug-authorise-takes-a-revoked-name.md)
- [A backlog that the origin itself held back passed for live](bug-backlog-held-by-budget.md)
- [A stalled encoder's backlog passed for live](bug-backlog-passes-for-live.md)
- [Waiting chunks stayed unarchived for 20 s after their keepers had returned](bug-backlog-waits-for-returned-keepers.md)
- [Waiting seconds are held up by keepers that have changed address](bug-backlog-waits-on-moved-keepers.md)
- [Viewers were told a backup's private address, and followed no takeover](bug-backup-behind-a-router.md)
- [With no keepers, a returning backup brought back an old title after a restore](bug-backup-brings-back-old-title.md)
- [A show that reached the backup first lacked its first two seconds](bug-backup-starts-show-late.md)
- [A backup was ready though it could not carry the rate](bug-backup-too-slow.md)
- [A backup's --title never filled in](bug-backups-title-never-fills-in.md)
- [Viewers said "Behind" after a quick restart with the clock set back](bug-behind-after-a-clock-set-back.md)
- [Copies in the origin's building counted for repair and `verify`](bug-building-counts-among-five.md)
- [Keepers in the origin's building counted as three hosts](bug-building-counts-as-three-hosts.md)
- [Viewers with no processor time to spare do not catch up](bug-busy-processors.md)
- [After a raise of the rate, the console's capacity and lost share were wrong](bug-console-after-a-raise.md)
- [The console counted withdrawn and repeated files](bug-console-counts-too-many-files.md)
- [A late viewer was sent what it already had](bug-copies-fill-the-line.md)
- [A keeper on the origin's computer counted as one of three hosts](bug-copy-beside-origin.md)
- [A folder that was restored with its files' times could pass for one whose first start had failed](bug-copy-taken-for-first-start.md)
- [A restored copy that knew one or two keepers called its old list whole](bug-copy-with-few-keepers.md)
- [An origin never followed a correction of its clock](bug-corrected-clock-never-followed.md)
- [The console lost the counts of viewers whose line had stalled](bug-counts-lost-in-a-stall.md)
- [The console miscounted what the other origin had and had not archived](bug-counts-of-the-other-origin.md)
- [The later joiners of one address went before viewers of another class](bug-crowded-address-jumps-classes.md)
- [Several downloads from a last holder at 100 kbps failed](bug-crowded-slow-holder.md)
- [A cut to a telescope that had just reconnected aired its backlog](bug-cut-airs-a-backlog.md)
- [A cut to a telescope that had slowed to under half speed was never made](bug-cut-to-a-slow-camera.md)
- [A cut to a late telescope cost players seconds](bug-cut-to-late-telescope.md)
- [A half with a damaged label was never mended or handed over](bug-damaged-half-label.md)
- [Three damaged halves did not mend each other](bug-damaged-halves-stay-damaged.md)
- [One damaged header ended the input from a pipe](bug-damaged-header-ends-pipe.md)
- [A damaged played-*.json was never mended](bug-damaged-played-record.md)
- [A dead backup cost a joiner a retry for each referral](bug-dead-backup-costs-referrals.md)
- [The rate, title and markers rolled back](bug-decisions-rolled-back.md)
- [A keeper whose drive was away for 3 s was ignored for a day](bug-drive-blip-distrust.md)
- [A process that started before its drive was mounted took the real folder for its own](bug-drive-mounted-late.md)
- [A loss within 30 s of a drop was not counted](bug-drop-hides-a-loss.md)
- [Seconds that were dropped for the rate were counted again as lost](bug-dropped-seconds-counted-as-lost.md)
- [`--dry-run` left out a file that would undo a correction](bug-dry-run-hides-undone-correction.md)
- [Dual-stack viewers forgot an address family](bug-dual-stack-forgets-a-family.md)
- [An edition's link and its last line were read loosely](bug-edition-links.md)
- [Two empty keepers that retired together waited for each other](bug-empty-keepers-retire-together.md)
- [An end discarded what a late source had made on air](bug-end-discards-backlog.md)
- [A parent could make a playing relay useless to joiners](bug-endless-trial.md)
- [An entry relay that many had asked was taken for a NAT](bug-entry-relay-never-open.md)
- [A restarted origin counted the other's unfinished entries as archived](bug-excess-after-a-restart.md)
- [`--exclude` left out everything, and `add` exited with 0](bug-exclude-folder-above.md)
- [`--exclude` silently missed private files](bug-exclude-misses.md)
- [`--exclude private` missed files outside the working folder](bug-exclude-outside-working-folder.md)
- [`--exclude` left out one of several named folders, and `add` exited with 0](bug-exclude-skips-a-named-folder.md)
- [The export followed the side of a split that had only a keeper](bug-export-follows-side-without-people.md)
- [A browser stopped in an export where the sound's sample rate changed](bug-export-changes-sample-rate.md)
- [An export said nothing of gaps at the ends of its span](bug-export-hides-gaps-at-ends.md)
- [After Ctrl-C, the export had a short chunk where viewers had the whole second](bug-export-keeps-short-chunk.md)
- [A backup that started alone numbered the show below its earlier part](bug-export-out-of-order-after-restore.md)
- [An export up to a chunk number went on past that chunk](bug-export-span-overshoots.md)
- [A failed first start made the archive count as lost for good](bug-failed-first-start.md)
- [One keeper's failing drive broke long lists, pages and mirrors](bug-failing-drive-breaks-lists.md)
- [A false age took the places of admitted viewers](bug-false-returns.md)
- [A viewer without UDP loses seconds under a far parent](bug-far-parent-over-tcp.md)
- [A camera with a fast clock was held back, and passed for live](bug-fast-clock-held-back.md)
- [With feeds 3 s or more apart, a takeover lost seconds](bug-feeds-apart-lose-seconds.md)
- [A few hosts could hold every connection](bug-few-hosts-hold-every-connection.md)
- [The fifth joiner from one address waited beside free slots](bug-fifth-joiner-waits.md)
- [Strangers could not fetch from a holder whose router filters only by address](bug-filtered-holder-cannot-be-fetched.md)
- [Firefox showed no picture of a stream with open GOPs](bug-firefox-open-gop.md)
- [A Firefox relay took children that it could not feed](bug-firefox-relay-at-high-rates.md)
- [A half-written FITS extension was archived for good](bug-fits-half-written.md)
- [New flags never took effect while a backup ran](bug-flags-lost-with-backup.md)
- [One flipped bit in origin.key started another broadcast](bug-flipped-key.md)
- [An origin that missed over 200 removals brought the earliest back](bug-forgotten-removal-comes-back.md)
- [A test of making room relied on where the fourth copies fell](bug-fourth-copies-test-relied-on-chance.md)
- [Ordinary frames were listed under the wrong time](bug-frame-times.md)
- [A chunk that found the queue full was neither sheltered nor counted](bug-full-queue-chunk.md)
- [A station whose disk was full made every catalogue grow without end](bug-full-receipt-floods-catalogue.md)
- [A gateway at its cap served a dead playlist](bug-gateway-at-its-cap.md)
- [A hung or restarted gateway cost the players behind nginx](bug-gateway-behind-nginx.md)
- [After a gap, VLC on a gateway waited for as long again](bug-gateway-gap-freezes-vlc.md)
- [A page with a gateway blamed the network, and hid the countdown](bug-gateway-hides-countdown.md)
- [An origin that was away ended every gateway player](bug-gateway-origin-away.md)
- [The gateway fallback never played a stream that has only recovery points](bug-gateway-recovery-points.md)
- [Every gateway refused its playlist while the source was late](bug-gateway-refuses-late-source.md)
- [When a split healed, a gateway gave one number to two segments](bug-gateway-repeats-numbers-after-split.md)
- [A gateway's sequence went back after a restart with the clock set back](bug-gateway-sequence-falls.md)
- [A gateway's players skipped to the next keyframe at a takeover](bug-gateway-skips-at-takeover.md)
- [Gateways disagree after a split in which an origin restarted](bug-gateways-disagree-after-split.md)
- [The replay leaves out a second that only the earlier run has](bug-replay-fills-no-hole-from-earlier-run.md)
- [A file that was sent at once by RTMP lost its end](bug-rtmp-file-loses-its-end.md)
- [ffmpeg lost a second at a takeover, at a gateway and in the replay](bug-timestamps-go-back-at-takeover.md)
- [`get` by an older version's SHA-256 gave it the plain name](bug-get-by-hash-takes-the-name.md)
- [A power cut left files that `get` had reported empty](bug-get-power-cut.md)
- [A start without the key could leave the broadcast's records in another folder](bug-half-set-aside.md)
- [A file with only halves left never got a whole copy again](bug-halves-never-rebuilt.md)
- [A restarted origin took the show back before it was in step](bug-hand-back-out-of-step.md)
- [The first origin took the show back while its feed was far behind](bug-hand-back-to-late-feed.md)
- [A hand-back wiped the programme, and a takeover forgot the cut](bug-hand-back-wipes-programme.md)
- [A port that was forwarded by hand was never tested](bug-hand-forwarded-port.md)
- [After a change of sample rate, ffmpeg and mpv played HLS at the wrong pitch](bug-hls-pitch.md)
- [ffmpeg, mpv and VLC gave up before the show began](bug-hls-players-give-up.md)
- [The last holder had a new address, and `get` did not try it](bug-holder-at-new-address.md)
- [A drive that hung stopped a keeper, with no warning](bug-hung-drive.md)
- [A keeper whose drive hung went on offering room, and held its callers up](bug-hung-keeper-offers-room.md)
- [An origin with no source or no audience displaced one that had both](bug-idle-origin-outranks.md)
- [A second computer in the same home proved a relay open over IPv6](bug-ipv6-housemate-proves-open.md)
- [A relay took a joiner while one of its children was late](bug-joiner-beside-a-late-child.md)
- [Slots that the backup lent to viewers in need went to joiners](bug-lent-slots-go-to-joiners.md)
- [A relay displaced a child while one was late](bug-exchange-beside-a-late-child.md)
- [A long exposure brought sound from the time off air into the show](bug-long-exposure-carries-off-air-sound.md)
- [A mirror listed versions that it then said were not there](bug-mirror-404-for-many-versions.md)
- [A second withdrawal moved a name's date back](bug-mirror-date-goes-back.md)
- [A viewer on a narrow line kept free slots from the queue](bug-narrow-viewer-keeps-slots.md)
- [A keeper that was open in both address families was called in only one](bug-keeper-called-in-one-family.md)
- [A keeper's start deleted its owner's files in `archive/incoming`](bug-keeper-deletes-owners-files.md)
- [One dishonest keeper could leave files out of a list](bug-keeper-leaves-files-out.md)
- [A power cut could lose a chunk that viewers had played](bug-last-chunk-unsynced.md)
- [The last second before an end was neither archived nor counted](bug-last-second-before-an-end.md)
- [A backup with a later feed did not fill a short hole in the other's](bug-late-backup-leaves-a-hole.md)
- [A request that its station had given up could replace a file that was added again since](bug-late-request-after-a-repeat.md)
- [An encoder that caught up lost seconds from the archive](bug-late-source-loses-seconds.md)
- [A later `add` hid a file's first copies](bug-later-add-hides-copies.md)
- [A backup with a later feed lost or repeated seconds at a pause, an end or a reopening](bug-later-feed-at-a-pause-or-an-end.md)
- [A viewer blamed its own line for a lying parent's trickle](bug-liar-passes-for-a-slow-line.md)
- [A listed segment was gone after 12 s](bug-listed-segment-gone.md)
- [`/live.ts` began with a picture of any age](bug-live-ts-starts-stale.md)
- [HLS never listed the pictures of long exposures](bug-long-exposure-hls.md)
- [`ls` of a large withdrawn folder exited with 0](bug-long-list-withdrawn.md)
- [At low rates a full tree took more viewers than it could feed](bug-low-rate-overbooks.md)
- [A keeper's traffic was not saved after its drive was replugged](bug-mark-dead-handle.md)
- [Relays were measured through other viewers' narrow downlinks](bug-measured-through-narrow-downlinks.md)
- [A failed mend left a stub that counted as a copy](bug-mend-stub.md)
- [Mirrors kept withdrawn bytes, and missed corrections](bug-mirror-misses-correction.md)
- [The documented `rclone sync` emptied a mirror](bug-mirror-sync-deletes.md)
- [Revoking a mistyped name exited with 0 where the stations had not been authorised](bug-mistyped-revocation-elsewhere.md)
- [The pages said that a moment was lost at a takeover that lost nothing](bug-moment-lost-at-takeover.md)
- [A month that the clock had shown too early began with the last month's traffic](bug-month-shown-too-early.md)
- [An origin whose address changed with no break got no more decisions](bug-moved-origin-misses-decisions.md)
- [A half whose label was damaged before the upgrade kept its keeper from retiring](bug-nameless-half-blocks-retiring.md)
- [`get`, the mirror, the ZIP and the page named files in different ways](bug-names-on-disk.md)
- [A keeper at 100 kbps held archiving up while it took over another's shelves](bug-narrow-keeper-stalls-at-a-hand-over.md)
- [A neighbour's TCP connection could take a viewer's stream](bug-neighbour-takes-stream-over-tcp.md)
- [A new key kept the leaked key's token and stream key](bug-new-key-old-secrets.md)
- [A new port at its NAT ended a home's relaying](bug-new-port-looks-symmetric.md)
- [After a restart or a takeover, a crowded address's joiners went first](bug-new-run-forgets-crowded-address.md)
- [Commands said "no origin runs" just after the origin had started](bug-no-origin-runs-while-it-starts.md)
- [The backup never took over for stations](bug-no-takeover-for-stations.md)
- [An origin that was cut off archived video from after the end](bug-off-air-after-a-restart.md)
- [Video from while the broadcast was ended was archived](bug-off-air-video-archived.md)
- [An origin on an old disk let a revoked station in](bug-old-disk-lacks-a-revocation.md)
- [An old end ended the running show](bug-old-end-ends-show.md)
- [The program's page said "Live" over the exposure before](bug-old-exposure-says-live.md)
- [An old copy of origin.key brought back a token and a stream key that had been replaced](bug-old-key-brings-back-secrets.md)
- [A leaked token survived on the backup origin](bug-old-secrets-file-beats-new-key.md)
- [Two keepers of one home counted as two hosts](bug-one-home-in-two-families.md)
- [One host could use up the origin's answers to newcomers](bug-one-host-uses-up-answers.md)
- [One late slice cost a viewer six chunks](bug-one-slice-costs-six-chunks.md)
- [One unreadable file stopped a whole keeper](bug-one-unreadable-file.md)
- [After an outage of its upload alone, a full origin lets joiners in](bug-one-way-outage.md)
- [A viewer shunned the only free place for 20 s](bug-only-place-is-avoided.md)
- [After 257 starts, a correction's order was unknown](bug-order-after-many-runs.md)
- [A keeper on the origin's computer counted among the five copies](bug-origin-computer-among-five.md)
- [An origin refused or took apart folders that the third release had taken](bug-origin-folder-taken-apart.md)
- [The origin held a live encoder back for good](bug-origin-holds-live-encoder.md)
- [Both origins acted for good after one had moved](bug-origin-moves.md)
- [A fault at the origin cut away from a healthy telescope](bug-origin-pause-cuts-telescope.md)
- [A first origin that reached only the backup kept the show](bug-origin-reaches-only-backup.md)
- [An origin that could not look up its own name archived nothing](bug-origin-without-own-name.md)
- [After a few cuts, two origins cut one stream into different chunks](bug-origins-cut-apart.md)
- [Two origins cut one stream differently if its keyframes were not whole seconds apart](bug-origins-cut-out-of-phase.md)
- [Two origins that dated one source over 8 s apart lost the difference at a takeover](bug-origins-date-far-apart.md)
- [Two origins fell out of step again after the Backup card said "ready"](bug-out-of-step-after-ready.md)
- [A viewer whose outgoing UDP was blocked needed 17 s to turn to TCP](bug-outgoing-udp-blocked.md)
- [After the upgrade, full keepers learnt of no revocation or withdrawal](bug-overdrawn-keepers-deaf.md)
- [The page stayed frozen after "Go on air again"](bug-page-frozen-after-reopening.md)
- [After a reopening, the page said "Live" over the last picture from before the end](bug-page-live-over-last-picture.md)
- [One failed download was the end of the page](bug-page-load-is-final.md)
- [A page that was written with no origin waited for the show for ever](bug-page-without-origin-waits.md)
- [The page stayed on "Starting" at a host that drops a folder's slash](bug-page-without-slash.md)
- [Things that the pages said or did wrongly](bug-pages-false-statements.md)
- [A panic under an HTTP handler left a peer half changed](bug-panic-half-changes-peer.md)
- [A relay could keep the bulletin from the viewers below it](bug-parent-withholds-bulletin.md)
- [After a long pause of the viewer, players stayed 4 s later for good](bug-pause-leaves-players-late.md)
- [The replay listed a pause of the encoder's clock as a long exposure](bug-pause-listed-as-exposure.md)
- [After a camera's pause, a stream on a modest line stayed misdated](bug-pause-on-a-modest-line.md)
- [A paused terminal froze a peer](bug-paused-terminal.md)
- [The queue got the places of those who were watching](bug-places-lost-with-the-origin.md)
- [A page that had played never turned to the gateway](bug-played-page-ignores-gateway.md)
- [A pledge of 70 MB took 86 MB](bug-pledge-clusters.md)
- [Posted chunks broke the replay for good](bug-posted-chunks-break-replay.md)
- [Seconds that a power cut took were not counted](bug-power-cut-loss-not-counted.md)
- [The console misjudged the programme's room](bug-programme-room.md)
- [One lost packet from the encoder stopped every page in Chromium](bug-pages-stop-at-refused-video.md)
- [A restored origin published a file that had been withdrawn](bug-publish-while-recovering.md)
- [`publish` signed an edition with a file that could not be fetched](bug-publish-damaged-file.md)
- [A queued joiner never learnt a lowered rate](bug-queue-keeps-old-rate.md)
- [A short queue had no order, and a lone joiner passed for a crowd](bug-queue-order.md)
- [An origin on an old disk reopened a broadcast whose end only queued viewers knew of](bug-queued-viewer-cannot-show-the-end.md)
- [Viewers played seconds again between origins whose clocks were far apart](bug-repeat-between-far-clocks.md)
- [A viewer kept an end that it had seen taken back](bug-end-outlives-a-reopening.md)
- [An encoder that is a little too slow passed for live](bug-queueing-encoder-passes-for-live.md)
- [A raise of the rate did not ask, and viewers lost the stream](bug-raise-does-not-ask.md)
- [After a raise of the rate, homes kept an upload figure that the old rate had capped](bug-raise-keeps-old-upload.md)
- [With rare keyframes, the pages threw away the video that they were playing](bug-rare-keyframes-freeze-pages.md)
- [An older version fetched through a receipt replaced its correction](bug-receipt-hash-replaces-correction.md)
- [The Archive page's replay stopped at a pause in ffmpeg's pictures](bug-replay-stops-at-ffmpegs-pause.md)
- [The Archive page never offered the replay if its list was slow to come](bug-replay-gives-up-on-slow-list.md)
- [With open GOPs, a seek in the Archive page's replay landed at an earlier place](bug-replay-seek-lands-earlier.md)
- [The Archive page's replay left out seconds after a change of encoder](bug-replay-drops-seconds-at-new-encoder.md)
- [After the Archive page had given up on the decoder, Play went to the show's end](bug-replay-skips-on-after-giving-up.md)
- [A receipt failed its folder once a withdrawn version had been replaced](bug-receipt-lists-withdrawn-version.md)
- [After going back in the replay, the page gave a wrong time](bug-replay-clock-after-going-back.md)
- [A second `rclone sync` deleted names with a tab or a line break](bug-rclone-deletes-odd-names.md)
- [A keeper on a read-only drive served nothing](bug-read-only-keeper.md)
- [A ready backup refused every station](bug-ready-backup-refuses-stations.md)
- [The backup was called ready while a takeover would have cost two seconds](bug-ready-before-dates-agree.md)
- [A damaged line of a receipt was passed over in silence](bug-receipt-damaged-line.md)
- [`verify` misjudged downloads](bug-receipt-from-get.md)
- [An encoder that reconnected stayed seconds late for good](bug-reconnected-feed-stays-late.md)
- [A recording that the other origin played again cut the first run from the replay](bug-recording-played-again-cuts-replay.md)
- [An origin on an empty disk took the word of a backup that had been away](bug-recovery-from-a-stale-backup.md)
- [Viewers without UDP try relays whose TCP port is closed](bug-relay-closed-to-tcp.md)
- [A quick restart beside a small backup made the show change hands four times](bug-relief-is-overruled.md)
- [A removed telescope went on air through the backup](bug-removed-telescope-on-air.md)
- [An end and a reopening left seconds out with no gap](bug-reopening-hides-gap.md)
- [A slow camera whose pictures ffmpeg repeats looked like a line that keeps stalling](bug-repeated-exposures-look-like-stalls.md)
- [One process number hid any number of joins](bug-repeats-hide-joins.md)
- [The browser's replay counted a pause of the encoder as video](bug-replay-bar-counts-a-pause.md)
- [The replay's chapters ignored a correction](bug-replay-chapters.md)
- [The browser's replay hung where the encoder was restarted](bug-replay-hangs-at-a-hole.md)
- [The browser's replay stood still for good where pictures had been dropped](bug-replay-hangs-at-dropped-pictures.md)
- [The browser's replay hung at an exposure of over 15 s](bug-replay-hangs-on-long-exposure.md)
- [VLC stopped at the first hole in a replay](bug-replay-hole-stops-vlc.md)
- [The Archive page's replay never showed the seconds before a pause in the pictures](bug-replay-loses-seconds-before-a-pause.md)
- [The replay of long exposures was short and silent](bug-replay-of-long-exposures.md)
- [After a takeover, the replay took the backup's copies for the chunks that were on air](bug-replay-prefers-unseen-twins.md)
- [One request for the replay could fill a viewer's memory](bug-replay-query-fills-memory.md)
- [A restart during a split put a stretch in the replay twice](bug-replay-repeats-after-restart.md)
- [The replay dropped what was on air, for video that nobody saw](bug-replay-shows-unseen-origin.md)
- [The browser's replay stalls on a lossy line](bug-replay-stalls-under-loss.md)
- [A parent flooded a narrow line whose reports came out of order](bug-reports-inflate-the-rate.md)
- [Adding again revived a replaced version of another file](bug-rerun-revives-version.md)
- [A restart of an origin that was cut off undid an end or a reopening](bug-restart-echoes-own-end.md)
- [One origin forgot the cut, the programme or a correction](bug-restart-forgets-decisions.md)
- [After all relays restarted, the tree regrew one level at a time](bug-restarted-relays-regrow-slowly.md)
- [A restarted server was not let back into a full show](bug-restarted-server-is-not-answered.md)
- [An origin restored from its key lost decisions, or had them rolled back](bug-restore-loses-decisions.md)
- [An origin on a restored folder served its old list as whole](bug-restored-origin-empties-mirror.md)
- [A restored origin took the show back, and then refused every station](bug-restored-origin-takes-back-too-soon.md)
- [Two starts from one copy of a disk can share a chunk number](bug-restores-can-share-a-number.md)
- [An interrupted retirement exited with 0](bug-retire-interrupted.md)
- [A keeper that started without its drive retired the earlier copy below it](bug-retire-on-copy-below-drive.md)
- [A keeper on a read-only drive never finished retiring](bug-retire-on-read-only-drive.md)
- [`--retire` exited with 0 if it was stopped while it waited for its drive](bug-retire-stopped-while-waiting.md)
- [A keeper could never retire with chunks that too few keepers took](bug-retire-stuck-on-unlisted-chunks.md)
- [Retiring with another broadcast's link deleted the shelves](bug-retire-with-other-link.md)
- [`--retire` reported success while the archive's drive was not mounted](bug-retire-without-archive-drive.md)
- [False statements about a retired keeper](bug-retired-keeper-statements.md)
- [Retiring keepers took withdrawals and revocations with them](bug-retiring-loses-decisions.md)
- [A revocation at the origin that stood by did not hold](bug-revoke-at-standby.md)
- [Revoking a name in another Unicode form revoked nothing](bug-revoke-name.md)
- [A rush doubled the depth of a thin tree](bug-rush-doubles-a-thin-tree.md)
- [One second was lost at a takeover, in three ways](bug-second-lost-at-takeover.md)
- [`get` gave up at once on a second outage, and never on a busy holder](bug-second-outage.md)
- [Removing a telescope on both consoles gave an error](bug-second-removal-refused.md)
- [After a reopening during a split, the export had one second twice](bug-second-twice-after-reopening.md)
- [A running origin wrote over an edit of `secrets.json`](bug-secrets-edit-overwritten.md)
- [A restored origin kept a leaked token while three keepers were off](bug-secrets-wait-for-recovery.md)
- [Faults that were seen once, tried again](bug-seen-once.md)
- [A server could not join while phones held the origin's places](bug-server-cannot-join.md)
- [A server that was back from an outage was starved for good](bug-server-starves-after-outage.md)
- [A public relay stayed "not open" for minutes](bug-server-stays-not-open.md)
- [A service was installed with settings that cannot work](bug-service-settings.md)
- [After each Ctrl-C, the export said that two origins had shown different pictures](bug-short-last-chunk-is-a-rival.md)
- [A short outage of the first origin's site cost seconds only if there was a backup](bug-site-outage-loses-seconds.md)
- [`site` wrote the public page into the origin's data folder](bug-site-in-data-folder.md)
- [`umbra site` failed once the origin's name was gone](bug-site-without-origin-name.md)
- [An origin kept its slots for viewers that had left long ago](bug-slots-kept-for-the-long-gone.md)
- [A camera with a slow clock fell ever further behind](bug-slow-clock-stays-late.md)
- [A lower pledge could cost an acknowledged copy while extra ones would have done](bug-slow-deletion-costs-acknowledged-copy.md)
- [A keeper over 2 s of round trip away never counts](bug-slow-holder-never-counts.md)
- [Slow holders kept a peer's other downloads waiting](bug-slow-holders-block-fast.md)
- [Transfers starved on slow lines](bug-slow-lines-starve.md)
- [`get` by name gave an older version while a slow origin knew the newer](bug-slow-origin-older-version.md)
- [A slow path to one keeper held an add up](bug-slow-path-holds-add.md)
- [Keepers that pass pieces on slowly held an add up](bug-slow-pulls-hold-add.md)
- [A viewer keeps serving an old list after a short outage](bug-slow-search-keeps-an-old-list.md)
- [A fault of 3 s cost more with a small backup than with none](bug-small-backup-longer-faults.md)
- [A small backup turned a short freeze into lost seconds](bug-small-backup.md)
- [An origin on a snapshot, or on an early copy, let a revoked station in](bug-snapshot-lacks-a-revocation.md)
- [After a short hole, the sound ran ahead of the picture for up to 2 s](bug-sound-early-after-a-hole.md)
- [After a long pause of the picture, the sound stayed late for good](bug-sound-late-after-camera-pause.md)
- [A list claimed to be complete for a time in which the other origin had archived a file](bug-span-in-a-split.md)
- [After a split, players decoded one telescope's frames on another's picture](bug-splice-joins-other-pictures.md)
- [When a split healed, viewers played a second twice or lost one](bug-split-heals-with-a-repeat.md)
- [SRT lost what was sent during a freeze of the origin, and its last frames](bug-srt-loses-frames.md)
- [Video that SRT lost was counted nowhere](bug-srt-loss-not-counted.md)
- [A second origin took an SRT port that was in use](bug-srt-port-shared.md)
- [An SRT encoder that reconnected with a queue stayed late, and passed for live](bug-srt-queue-stays-late.md)
- [A chunk was called archived with one real copy](bug-stale-acks.md)
- [A stall made a narrow line pass for a wide one](bug-stall-makes-a-line-wide.md)
- [A relay that had been frozen fed a child that had left](bug-stall-passes-for-distance.md)
- [An outage of the backup's line changed the telescope for everybody](bug-stand-in-overrules-the-cut.md)
- [The console that stood by confirmed decisions, and dropped them](bug-standby-drops-decisions.md)
- [Chunks stayed on the origin that stood by, while the other said "safe"](bug-standby-keeps-its-spool.md)
- [A standby went on sending a stream that nobody wanted](bug-standby-keeps-sending.md)
- [The console that stood by said "At risk" all through a healthy show](bug-standby-says-at-risk.md)
- [The origin that stands by could see a risk in a healthy show](bug-standby-sees-a-false-risk.md)
- [A station that was restarted between two tries left its correction with "order unknown"](bug-station-restart-forgets-places.md)
- [A title card's seconds were taken for each other](bug-still-picture-passes-for-a-repeat.md)
- [A stranger's word on depth and on notes was trusted](bug-strangers-word-on-depth-and-notes.md)
- [Relays took more children than their upload feeds](bug-stronger-origin-overbooks.md)
- [A viewer stayed on TCP, and on a dead connection](bug-stuck-on-tcp.md)
- [A takeover just after a cut lost the new telescope's first seconds](bug-takeover-after-cut.md)
- [After a takeover the queue was let in on both origins' uploads](bug-takeover-lets-queue-overbook.md)
- [A takeover replaced a shown second with one that was never shown](bug-takeover-replaces-shown-second.md)
- [A test that came over TCP made a relay "open" for UDP](bug-tcp-test-proves-udp.md)
- [The documented command for two origins dropped frames](bug-tee-recipe-drops-frames.md)
- [An edition with a telescope named `edition.jsonl` could not be fetched](bug-telescope-named-as-edition.md)
- [The test of two origins on one key passed only by chance](bug-two-origins-test-by-chance.md)
- [Tests raced an origin's start, and a dial's timeout](bug-tests-raced-a-start-and-a-dial.md)
- [One freeze left a confirmed correction with "order unknown"](bug-unheard-entry-rivals-correction.md)
- [A fast peer had no limit on TLS handshakes](bug-unlimited-handshakes.md)
- [A data folder below a folder of mode 711 could not be used](bug-unlistable-parent.md)
- [Unread events stopped the archive](bug-unread-events.md)
- [The upload limit did not hold for every byte](bug-upload-limit-passed.md)
- [UPnP asked the proxy](bug-upnp-through-proxy.md)
- [An unchanged --reopen undid a later end after a restore](bug-usual-reopen-flag.md)
- [`verify --data` passed a damaged roster](bug-verify-data-passes-damaged-lists.md)
- [`verify` waited anew for each shelf of a holder that had left](bug-verify-waits-for-each-shelf.md)
- [Viewers forgot a backup that their link lacked](bug-viewer-forgets-backup.md)
- [After a pause in the pictures, VLC froze for good on HLS](bug-vlc-stops-at-dropped-pictures.md)
- [A watch at the origin ended when the origin restarted](bug-watch-at-origin-ends-at-restart.md)
- [A watch missed a frame that came and went while it was adding others](bug-watch-blind-during-a-pass.md)
- [`add --watch` ended when the origin restarted and keepers were late](bug-watch-dies-at-origin-restart.md)
- [A watch exited with 1 after a chmod or a hard link](bug-watch-fails-after-chmod.md)
- [A watch took a scratch file for a frame, and a frame for a scratch file](bug-watch-misjudges-files-around-a-pass.md)
- [A watch failed because its folder was away for a moment](bug-watch-share-away.md)
- [A stopped watch exited with 0 and left a frame out](bug-watch-stopped.md)
- [The documented wget command cut a mirror's good files short](bug-wget-truncates-mirror.md)
- [rclone fails once a mirrored file's name has become a folder's](bug-rclone-file-becomes-folder.md)
- [Withdrawing by SHA-256 took every name with those bytes](bug-withdraw-hash-takes-other-names.md)
- [No file could be withdrawn while an edition was out of reach](bug-withdrawal-needs-editions-keepers.md)
- [After a large withdrawal every page cost half a second](bug-withdrawals-slow-pages.md)
- [A keeper and an origin took the folder below an unmounted drive for their own](bug-writes-below-the-mount.md)
