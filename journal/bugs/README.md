# The journal of bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test.

- [An origin that had missed a raise of the rate dropped two seconds in three](absent-origin-rolls-back-rate.md)
- [`add` costs a live feed frames if its keyframes almost fill the modem's queue](add-beside-large-keyframes.md)
- [`add` called a file harmless when it could not unpack it](add-clears-what-it-cannot-unpack.md)
- [`add` stood idle for minutes while it replaced a holder](add-idles-while-replacing.md)
- [`add` took a new frame for a deleted one](add-inode-reuse.md)
- [`add` left out a folder that was renamed while it listed, and exited with 0](add-misses-folder-renamed-in-scan.md)
- [`add` published a secret in an xz file, or late in a large ZIP file](add-publishes-packed-secrets.md)
- [`add` published settings and scripts with the pass, the stream key or the token](add-publishes-scripts.md)
- [`add` published keys and tokens](add-publishes-secrets.md)
- [`add` published a sender's log with the stream key](add-publishes-senders-log.md)
- [`add latest/../flats` published another folder](add-up-from-a-link.md)
- [A station waited 20 s for a keeper that had only restarted](add-waits-for-restarted-keeper.md)
- [A page that was cut off kept "Glasses off" over its gateway's picture](announcement-over-gateway.md)
- [ffmpeg 6 quit at a takeover if another player used the same gateway](another-player-ends-ffmpeg-6.md)
- [ffmpeg lost good seconds between gaps that came close together](close-gaps-hide-playlists.md)
- [A mirror kept a withdrawn file whose correction was named in another case](correction-in-another-case.md)
- [`authorise` made a restored copy pass for the original](authorise-hides-a-copy.md)
- [`add` published a stream key in an xz file that was cut short](add-clears-a-cut-block.md)
- [An upload overrated its line](upload-overrates-its-line.md)
- [`verify --dir` failed a right mirror of wget](verify-fails-a-name-with-two-marks.md)
- [`close` cut off an `add` at the origin under a revoked name](close-cuts-off-add-under-revoked-name.md)
- [A sender whose tapes were deleted on its own advice could not settle its debt](emptied-sender-cannot-settle.md)
- [One stall after an encoder's opening burst left all viewers late for good](head-start-outlasts-a-stall.md)
- [An origin that was killed in its first second took its own folder for a copy](first-seal-half-made.md)
- [A file that was sent without `-re` skipped up to 74 s after a freeze of the origin](frozen-file-passes-for-head-start.md)
- [`add --dry-run` believed the rehearsal's receipt](dry-run-believes-other-receipt.md)
- [A sender got no answer for an hour after the broadcast's clock had changed](choices-had-no-clock.md)
- [A keeper took nothing more after a cleaner had removed its empty folders](empty-folders-not-remade.md)
- [A page that had seen an end never turned to its gateway](ended-page-ignores-gateway.md)
- [`--exclude '*.txt,*.log'` left nothing out](exclude-list-matches-nothing.md)
- [ffmpeg drops pictures of the replay at a fork](ffmpeg-drops-a-forks-pictures.md)
- [A clean stop lost files that waited for their turn at the disk](flush-skips-files.md)
- [An origin whose upload is full leaves waiting seconds unarchived](full-origin-leaves-seconds-waiting.md)
- [A viewer said "behind" for 4 s after a takeover, though its small node knew the time](full-picture-lacks-twins-time.md)
- [A gateway's players quit after the encoder had been away for two minutes](gateway-players-quit-in-outage.md)
- [Firefox missed pictures in the replay of a slow camera with B-frames](firefox-drops-slow-b-frames.md)
- [`get --replace` overwrote another frame on a drive that ignores case](get-replaces-other-case.md)
- [`rclone sync` emptied a mirror when the peer lost its line during a listing](list-that-breaks-off-passes-for-whole.md)
- [A mirror kept a withdrawn frame whose correction came from a Mac](mirror-keeps-withdrawn-form.md)
- [A mirror on a drive that ignores case had one of two frames](mirror-merges-cases.md)
- [The keyframe of wanted seconds was not wanted](keyframe-before-the-choice.md)
- [A request whose body never came held its connection for good](missing-body-holds-connection.md)
- [Under heavy faults, viewers got a part of a second twice](part-of-a-second-twice.md)
- [What a restored origin showed before it heard of the end stayed in the export](restored-origin-named-nothing.md)
- [Delivering one of a sender's cards settled the debt of both](one-card-settled-two.md)
- [Screens that had failed to reach each other never tried again](screens-never-try-again.md)
- [A sender said that nothing was owed while sound or pictures were only on its disk](sender-exited-0-with-leftovers.md)
- [A cut or a break held again when a clock that was set back reached its date](dates-that-come-again.md)
- [Late seconds were dropped or misplaced after an origin restarted with a slower clock](late-seconds-on-a-slow-clock.md)
- [Readers differed about what was on air](readers-differed-about-off-air.md)
- [Damaged pictures were left out and not counted](damaged-pictures-not-counted.md)
- [After a gap, `export` skipped a keyframe that lay inside a chunk](export-skips-keyframe-inside-chunk.md)
- [The replay left out a second that 17 viewers had played](run-that-begins-unseen.md)
- [A second reopening took on-air seconds out of the replay](second-reopening-lengthens-break.md)
- [A sender said nothing of a card that it could not read, or that hung](sender-hid-a-card-that-it-could-not-read.md)
- [A sender that had been on air for under a second had its whole tape in the replay](sender-on-air-for-a-moment-kept-whole.md)
- [A long `get --replace` put an older version over a correction](slow-get-replaces-correction.md)
- [The replay lacked the first seconds after a reopening on a slow clock](repeated-reopening-lost-its-date.md)
- [`export` had seconds twice, and exited with 0](seconds-twice-with-exit-0.md)
- [`export` and the Archive page had part of a second twice where two origins' chunks alternate](alternating-chunks-twice.md)
- [Reports between two origins can overtake each other](reports-overtake.md)
- [The pages had small faults of tokens, languages and layout](small-faults-of-the-pages.md)
- [The replay played the full picture to a viewer who saves data, with no word](replay-silent-about-saving-data.md)
- [With keyframes over 30 s apart, the small picture stood still](rare-keyframes-still-small-picture.md)
- [B-frames with no decoding times were shown at wrong times](b-frames-without-decoding-times.md)
- [During a split, two gateways list different segments under one number](gateways-differ-during-a-split.md)
- [Gateways numbered a segment differently when the origin's numbers had fallen](gateway-lifts-numbers-alone.md)
- [ffmpeg 6 quit HLS with 0 when the encoder restarted](ffmpeg-6-quits-hls.md)
- [With nothing cached, nginx answered 504 while the origin was away](nginx-cold-cache-times-out.md)
- [After a gap that only its gateway had, VLC stayed half a minute behind](gateways-own-gap-delays-vlc.md)
- [`also_from` lacked a parent that had just closed the connection](lost-parent-not-named.md)
- [An origin started without its archive's drive, and forgot the seconds that waited there](origin-without-its-drive.md)
- [A page said "Live" over a repeated picture that was up to 24 s old](repeated-picture-called-live.md)
- [The replay did not say that seconds might be from off air](replay-silent-about-doubtful-seconds.md)
- [A sender in reserve exited with 1 after a plain end](reserve-fails-at-the-end.md)
- [A gateway at its cap went on serving its small playlist, and an old end](resting-gateway-stale.md)
- [A gateway that came back between keyframes gave a short or old playlist](returning-gateway-short-list.md)
- [A telescope that soon came back on air repeated its pictures](returning-telescope-repeats-pictures.md)
- [Lines for copies of one server could outgrow the list's bound](servers-list-outgrows-bound.md)
- [Long exposures never reached viewers of the thinned picture](small-exposure-too-large.md)
- [On a busy computer, a chunk that ffmpeg had encoded counted as a failure](small-output-read-late.md)
- [The small picture flooded a line that only just carried it](small-picture-floods-narrow-line.md)
- [With ffmpeg 6 and 8, a slow camera had no moving small picture](small-picture-newer-ffmpeg.md)
- [With B-frames, one short chunk stopped the small picture for 10 s](small-picture-short-chunk.md)
- [The list of debts had five holes](debts-settled-wrongly.md)
- [`close` waited for three debts that nobody had](debts-that-nobody-had.md)
- [An `add` that had failed said that it owed nothing](failed-add-owes-nothing.md)
- [After a reboot, `close` said nothing for a minute](close-waits-for-nothing.md)
- [`export --from` began too late while another telescope stood in](span-began-at-a-displaced-second.md)
- [A peer could have a viewer send handshakes into its own IPv6 network](steered-into-own-ipv6-network.md)
- [Viewers said "behind" for good if the origin was stopped just after the end](stop-just-after-the-end.md)
- [`export`, `verify` and wget refused three things that were right](three-false-refusals-of-clients.md)
- [Mirrors of two editions made a peer fetch their lists again and again](two-editions-refetch.md)
- [Two runs of `get` gave an unfinished file its name](two-gets-share-a-part.md)
- [What a few viewers saw in a split left the replay](small-side-left-the-replay.md)
- [Sound that no picture carried was lost](sound-with-no-picture-was-lost.md)
- [A sender that started without its card settled the debt of that card's seconds](start-without-card-settled-its-debt.md)
- [A recording on a sender's unchecked clock was placed with no word of doubt](unchecked-dates-passed-as-true.md)
- [`close` shut a sender out after an upgrade, or a restart with a full disk](upgrade-forgets-senders.md)
- [Another card at the same path settled a station's debt](other-card-settles-a-station.md)
- [A finished add owed a file for good](last-word-of-an-add-lost.md)
- [Running `add *.fits` again did not settle the interrupted run](grown-pattern-settles-no-debt.md)
- [`verify` passed a copy of an edition whose list was damaged](verify-passes-damaged-edition-list.md)
- [A weak head's own tries kept its heir from testing the line](weak-heads-tries-hide-the-line.md)
- [A small picture that had been switched off kept its last state](withdrawn-small-picture-keeps-its-state.md)
- [A sender's word from before a reopening settled its debt](word-from-before-a-reopening.md)
- [An origin that had lost its disk closed the archive under a sender](lost-disk-forgets-debts.md)
- [A sender with nothing left exited before it had said so](rerun-settles-no-debt.md)
- [A standby archived seconds of a telescope that was never on air](standby-archives-a-reserve.md)
- [The sound after an encoder's last picture was not archived](sound-after-last-picture.md)
- [An export gave a short gap as millions of chunks](export-gap-of-millions.md)
- [A sender in reserve exited with 1 when all sources stopped with no end](reserve-outlasts-all-sources.md)
- [A sender's unwanted seconds filled a drive that others use](unwanted-seconds-fill-the-drive.md)
- [The Archive card said "Nothing is at risk" while played seconds were on one disk](safe-while-seconds-are-set-aside.md)
- [An export of a span had another telescope than the whole show](span-picks-another-telescope.md)
- [The replay had seconds twice if two origins cut differently, and one got the stream 4 to 8 s later](late-feed-with-other-cuts.md)
- [A restored origin took the last second before each end out of the replay](restore-hides-last-second.md)
- [The replay left out seconds that viewers had played after a stall](caught-up-seconds-left-out.md)
- [The replay dropped played seconds whose keyframe another telescope had displaced](played-seconds-lack-their-keyframe.md)
- [A break was archived if the origin's clock was set during a sender's drop](clock-set-during-a-drop.md)
- [After a clock was set back, telescopes that were never chosen were archived](clock-set-back-wants-all-telescopes.md)
- [An export began after the time that --from gave](export-from-within-a-chunk.md)
- [The origin that stood by brought a settled debt back](standby-revives-a-debt.md)
- [A note to turn the picture squeezed the small one](small-picture-turned.md)
- [A restored copy said that nothing was lost](copy-says-nothing-was-lost.md)
- [One failed sync kept a keeper from acknowledging an item for good](one-failed-sync.md)
- [Channels of opposite signs silenced the small picture](small-sound-cancels.md)
- [New headers at each keyframe chopped the small picture's sound](small-sound-chopped.md)
- [Played seconds died with the first origin's disk, though the backup had had them](backup-keeps-no-played-seconds.md)
- [A sender exited with 0 on dates from a clock that it had never met](clock-set-and-set-back.md)
- [A crash after the end hid the video that had waited](crash-after-end-hides-lost-video.md)
- [An edition took chunks from off air](edition-has-off-air-chunks.md)
- [A backup that had missed a raise of the rate deleted the seconds over it](missed-raise-drops-the-show.md)
- [Seconds that a backup had left on two keepers were never archived](sheltered-by-the-standby.md)
- [A trial's video went into the real archive](spool-of-another-broadcast.md)
- [Ctrl-C at a sender dropped the frames that SRT held](srt-ctrl-c-drops-frames.md)
- [SRT's latency moved each end and reopening](srt-latency-publishes-off-air.md)
- [A file with another second's bytes was archived as its own](stale-tape-file.md)
- [`status` counted no copies just after the holders had retired](successors-not-counted.md)
- [One unreadable note kept a sender from starting](unreadable-note-stops-sender.md)
- [A span of time silently picked chunks by dates that may be wrong](unsure-dates-pick-other-seconds.md)
- [`verify` called a file unavailable from the other address family](verify-across-families.md)
- [A drop lost frames of a camera with over 255 a second](very-fast-camera-loses-frames.md)
- [VLC turned grey every few seconds on HLS](vlc-grey-on-hls.md)
- [Chromium squeezed a picture whose pixels are not square](wide-pixels-squeezed.md)
- [An origin threw away video from on air that it could not show](waiting-video-is-thrown-away.md)
- [An upload of 0.5 Mbps was measured as 38](bucket-measured-as-upload.md)
- [A far server was never let into a full tree](far-server-never-let-in.md)
- [Viewers of a slow relay blamed their own lines for good](fast-line-called-slow.md)
- [The full picture filled a slow line, and left no room for the small one](full-picture-fills-slow-line.md)
- [Chromium could not share with a program whose computer had a local IPv6 prefix, or no IPv6](ipv6-stops-sharing.md)
- [Newcomers on one line left those who were watching without a picture](joiners-darken-one-line.md)
- [A working link to Firefox was dropped after three lost ICE checks](link-dropped-for-lost-checks.md)
- [A failed server's quickest orphans took all the upload, and left the others dark](orphans-take-all-room.md)
- [A viewer of the small picture had the wrong time, programme, state and audience](pictures-keep-what-they-know.md)
- ["Save data" gave a viewer's place to joiners](save-data-loses-place.md)
- [Screens that saved data each fetched a copy from outside](savers-fill-building-line.md)
- [A search for a parent could lock itself out](search-locks-itself-out.md)
- [In a rush, joiners waited 10 s beside a server with hundreds of free slots](servers-permits-run-out.md)
- [The origin gave away the room of a child that had not moved](slow-move-overbooks.md)
- [A viewer of the small picture played nothing after the origin had moved back from a spare](small-numbers-have-no-proof.md)
- [A viewer with a full place went on showing the small picture](small-picture-never-gives-way.md)
- [Viewers of the small picture said "ended" through the next show](small-viewer-misses-reopening.md)
- [One screen on poor Wi-Fi kept its whole building on the small picture](weak-head-holds-building-back.md)
- [A ZIP file of small frames cost keepers many times its size](zip-fetches-pieces-again.md)
- [`verify` called a damaged file superseded](damage-called-superseded.md)
- [Joiners played on room that was only predicted](admitted-on-predicted-room.md)
- [The archive's HTTP answers queued up, hung, or said the wrong thing](archive-http.md)
- [A file could be out of reach of everybody in one address family](archive-in-one-address-family.md)
- [The Archive page claimed more than it knew](archive-page-claims-too-much.md)
- [A `get` did not wait for its bridge](bridge-not-waited-for.md)
- [The count of archived chunks was too high with two origins](archived-count-too-high.md)
- [Files could not be set aside from an archive on another drive](aside-from-another-drive.md)
- [Authorising a station could fail while an origin started on a copied folder](authorise-races-the-seal.md)
- [`authorise` made a station file for a revoked name](authorise-takes-a-revoked-name.md)
- [A backlog that the origin itself held back passed for live](backlog-held-by-budget.md)
- [An abandoned upload kept new files out for 14 days](abandoned-upload-keeps-files-out.md)
- [A stalled encoder's backlog passed for live](backlog-passes-for-live.md)
- [Waiting chunks stayed unarchived for 20 s after their keepers had returned](backlog-waits-for-returned-keepers.md)
- [Waiting seconds are held up by keepers that have changed address](backlog-waits-on-moved-keepers.md)
- [Viewers were told a backup's private address, and followed no takeover](backup-behind-a-router.md)
- [With no keepers, a returning backup brought back an old title after a restore](backup-brings-back-old-title.md)
- [A show that reached the backup first lacked its first two seconds](backup-starts-show-late.md)
- [A backup was ready though it could not carry the rate](backup-too-slow.md)
- [A backup's --title never filled in](backups-title-never-fills-in.md)
- [Viewers said "Behind" after a quick restart with the clock set back](behind-after-a-clock-set-back.md)
- [A second from a brief end stayed in the replay](brief-end-stays-in-replay.md)
- [Copies in the origin's building counted for repair and `verify`](building-counts-among-five.md)
- [Keepers in the origin's building counted as three hosts](building-counts-as-three-hosts.md)
- [Viewers with no processor time to spare do not catch up](busy-processors.md)
- [The Archive card and page counted chunks as seconds](chunks-counted-as-seconds.md)
- [`close` forgot a silent origin, or waited for a dead one for ever](close-and-the-other-origin.md)
- [`close` withdrew every file at an origin of the last release](close-at-an-earlier-origin.md)
- [`close` cut off an upload](close-cuts-off-an-upload.md)
- [`close` shut out a sender's backlog, and the card was green](close-shuts-out-a-sender.md)
- [Keepers forgot the closing when they restarted](closing-forgotten-at-a-restart.md)
- [`close` counted a keeper that could not write the closing](closing-only-in-memory.md)
- [A sender called seconds lost while their card was away](card-away-gives-up-backlog.md)
- [A card that lost contact for 2 s stopped the recording](card-blip-stops-recording.md)
- [A sender said that nothing was owed on a card that was mounted late](card-mounted-late.md)
- [After a raise of the rate, the console's capacity and lost share were wrong](console-after-a-raise.md)
- [The console moved the markers of a closed archive](console-changes-a-closed-archive.md)
- [The console counted withdrawn and repeated files](console-counts-too-many-files.md)
- [The console removed the telescope on air with one click](console-telescope-slips.md)
- [A late viewer was sent what it already had](copies-fill-the-line.md)
- [A keeper on the origin's computer counted as one of three hosts](copy-beside-origin.md)
- [A folder that was restored with its files' times could pass for one whose first start had failed](copy-taken-for-first-start.md)
- [A restored copy called archived seconds waiting](copy-waits-with-archived-seconds.md)
- [A restored copy that knew one or two keepers called its old list whole](copy-with-few-keepers.md)
- [An origin never followed a correction of its clock](corrected-clock-never-followed.md)
- [Mirroring tools reverted a correction that `get` had fetched](correction-dated-by-frame.md)
- [The console lost the counts of viewers whose line had stalled](counts-lost-in-a-stall.md)
- [The console miscounted what the other origin had and had not archived](counts-of-the-other-origin.md)
- [The later joiners of one address went before viewers of another class](crowded-address-jumps-classes.md)
- [Several downloads from a last holder at 100 kbps failed](crowded-slow-holder.md)
- [A cut to a telescope that had just reconnected aired its backlog](cut-airs-a-backlog.md)
- [An origin that had been cut off took the chosen telescope off the air](cut-off-origin-undoes-the-cut.md)
- [A cut to a telescope that had slowed to under half speed was never made](cut-to-a-slow-camera.md)
- [A cut to a late telescope cost players seconds](cut-to-late-telescope.md)
- [A half with a damaged label was never mended or handed over](damaged-half-label.md)
- [Three damaged halves did not mend each other](damaged-halves-stay-damaged.md)
- [One damaged header ended the input from a pipe](damaged-header-ends-pipe.md)
- [A damaged played-*.json was never mended](damaged-played-record.md)
- [A dead backup cost a joiner a retry for each referral](dead-backup-costs-referrals.md)
- [The rate, title and markers rolled back](decisions-rolled-back.md)
- [Late seconds were left out though nothing had stood in for them](displaced-by-nobody.md)
- [A double click took an announcement back](double-click-takes-back.md)
- [A keeper whose drive was away for 3 s was ignored for a day](drive-blip-distrust.md)
- [A process that started before its drive was mounted took the real folder for its own](drive-mounted-late.md)
- [A loss within 30 s of a drop was not counted](drop-hides-a-loss.md)
- [Seconds that were dropped for the rate were counted again as lost](dropped-seconds-counted-as-lost.md)
- [`--dry-run` left out a file that would undo a correction](dry-run-hides-undone-correction.md)
- [Dual-stack viewers forgot an address family](dual-stack-forgets-a-family.md)
- [An edition's link and its last line were read loosely](edition-links.md)
- [A mirror of one edition passed for the next](edition-sums-of-another.md)
- [Secrets that were emptied went on working](emptied-secrets-stay-valid.md)
- [Two empty keepers that retired together waited for each other](empty-keepers-retire-together.md)
- [An end discarded what a late source had made on air](end-discards-backlog.md)
- [A parent could make a playing relay useless to joiners](endless-trial.md)
- [An entry relay that many had asked was taken for a NAT](entry-relay-never-open.md)
- [A restarted origin counted the other's unfinished entries as archived](excess-after-a-restart.md)
- [`--exclude` left out everything, and `add` exited with 0](exclude-folder-above.md)
- [`--exclude` silently missed private files](exclude-misses.md)
- [`--exclude '*.[!f]*'` published just what it was to keep out](exclude-negation-inverted.md)
- [`--exclude private` missed files outside the working folder](exclude-outside-working-folder.md)
- [`--exclude` left out one of several named folders, and `add` exited with 0](exclude-skips-a-named-folder.md)
- [The export followed the side of a split that had only a keeper](export-follows-side-without-people.md)
- [A browser stopped in an export where the sound's sample rate changed](export-changes-sample-rate.md)
- [An export said nothing of gaps at the ends of its span](export-hides-gaps-at-ends.md)
- [After Ctrl-C, the export had a short chunk where viewers had the whole second](export-keeps-short-chunk.md)
- [A backup that started alone numbered the show below its earlier part](export-out-of-order-after-restore.md)
- [An export up to a chunk number went on past that chunk](export-span-overshoots.md)
- [After a failed first start, no list was ever current](failed-first-start-is-a-long-break.md)
- [A failed first start made the archive count as lost for good](failed-first-start.md)
- [One keeper's failing drive broke long lists, pages and mirrors](failing-drive-breaks-lists.md)
- [A false age took the places of admitted viewers](false-returns.md)
- [A viewer without UDP loses seconds under a far parent](far-parent-over-tcp.md)
- [A camera with a fast clock was held back, and passed for live](fast-clock-held-back.md)
- [With feeds 3 s or more apart, a takeover lost seconds](feeds-apart-lose-seconds.md)
- [A few hosts could hold every connection](few-hosts-hold-every-connection.md)
- [A few hosts could use up a keeper's handshakes](few-hosts-use-up-handshakes.md)
- [The fifth joiner from one address waited beside free slots](fifth-joiner-waits.md)
- [Strangers could not fetch from a holder whose router filters only by address](filtered-holder-cannot-be-fetched.md)
- [After a long break, groups of keepers could forget each other](keepers-forget-each-other.md)
- [`get` could miss a file whose holders had all just retired](successor-not-yet-claiming.md)
- [A keeper that was open only in IPv6 was called unreachable](open-only-in-ipv6.md)
- [A keeper whose router filters by address counted as a host](filtered-keeper-counted.md)
- [Firefox showed no picture of a stream with open GOPs](firefox-open-gop.md)
- [A Firefox relay took children that it could not feed](firefox-relay-at-high-rates.md)
- [The 201st time off air made an origin forget the first](first-break-forgotten.md)
- [A half-written FITS extension was archived for good](fits-half-written.md)
- [New flags never took effect while a backup ran](flags-lost-with-backup.md)
- [One flipped bit in origin.key started another broadcast](flipped-key.md)
- [An origin that missed over 200 removals brought the earliest back](forgotten-removal-comes-back.md)
- [A fork between two keyframes cost the replay seconds that viewers had played](fork-between-keyframes.md)
- [A test of making room relied on where the fourth copies fell](fourth-copies-test-relied-on-chance.md)
- [Ordinary frames were listed under the wrong time](frame-times.md)
- [A sender whose disk was full of unwanted seconds never exited](full-disk-of-unwanted-seconds.md)
- [A chunk that found the queue full was neither sheltered nor counted](full-queue-chunk.md)
- [A station whose disk was full made every catalogue grow without end](full-receipt-floods-catalogue.md)
- [A gateway at its cap served a dead playlist](gateway-at-its-cap.md)
- [A hung or restarted gateway cost the players behind nginx](gateway-behind-nginx.md)
- [After a gap, VLC on a gateway waited for as long again](gateway-gap-freezes-vlc.md)
- [A page with a gateway blamed the network, and hid the countdown](gateway-hides-countdown.md)
- [An origin that was away ended every gateway player](gateway-origin-away.md)
- [The gateway fallback never played a stream that has only recovery points](gateway-recovery-points.md)
- [Every gateway refused its playlist while the source was late](gateway-refuses-late-source.md)
- [When a split healed, a gateway gave one number to two segments](gateway-repeats-numbers-after-split.md)
- [A gateway's sequence went back after a restart with the clock set back](gateway-sequence-falls.md)
- [A gateway's players skipped to the next keyframe at a takeover](gateway-skips-at-takeover.md)
- [Gateways disagree after a split in which an origin restarted](gateways-disagree-after-split.md)
- [Halves kept a file on one whole copy, and its holder from retiring](halves-keep-out-whole-copies.md)
- [A keeper at its cap forgot that it had retired, and ignored its own disk](keeper-at-cap-forgets.md)
- [A backup that was started late said that nothing was lost](late-backup-counts-no-loss.md)
- [A keeper with damaged settings and a linked archive deleted its shelves](linked-archive-measured-empty.md)
- [An old copy added files to a closed archive](old-copy-adds-to-closed-archive.md)
- [The next broadcast moved the owner's photos off the archive's drive](owners-files-set-aside.md)
- [A keeper's first start deleted or overwrote its owner's JSON files](owners-json-deleted.md)
- [The packaged relay could not take port 443](package-cannot-take-443.md)
- [The package's limit on tracked connections was not set after a boot](package-limit-lost-at-boot.md)
- [Two recordings alternated in the export](held-tape-alternates-with-next.md)
- [An origin deleted seconds that viewers had played](origin-deletes-played-seconds.md)
- [A paused camera's pictures from after the end were published](paused-camera-archives-off-air.md)
- [A paused camera's first seconds after a reopening were in no list](paused-camera-loses-on-air-seconds.md)
- [A recording went into another broadcast's archive](recording-goes-to-another-broadcast.md)
- [A backup that was called ready refused the stations](ready-backup-refuses-after-vouching.md)
- [Replacing both origins in turn forgot lost seconds](replaced-origins-forget-losses.md)
- [The replay leaves out a second that only the earlier run has](replay-fills-no-hole-from-earlier-run.md)
- [Adding again made extra copies permanent](rerun-binds-extra-copies.md)
- [A watch that was started while the line was down did not look at its folders](restarted-watch-is-blind.md)
- [A telescope in reserve filled only part of a hole](reserve-leaves-part-of-a-hole.md)
- [A file that was sent at once by RTMP lost its end](rtmp-file-loses-its-end.md)
- [A sender deleted seconds that it had recorded before the end](sender-deletes-held-seconds.md)
- [A sender did not notice that files had vanished](sender-misses-vanished-seconds.md)
- [A slow disk held a sender's stream below real time](slow-disk-holds-the-sender-back.md)
- [A keeper could not retire from a read-only drive with a damaged shelf](retire-stuck-on-lost-manifest.md)
- [A keeper could never retire with an upload that nobody takes](retire-stuck-on-unwarranted-upload.md)
- [Two keepers that retired together blocked each other](retiring-keepers-block-each-other.md)
- [A file that was sent at once by RTMP lost its end](rtmp-file-loses-its-end.md)
- [`--retire` did nothing after it had been called off once](second-retire-does-nothing.md)
- [An old disk believed peers that were off or cut off](snapshot-believes-cut-off-peers.md)
- [A snapshot published a withdrawn file](snapshot-publishes-withdrawn-file.md)
- [ffmpeg lost a second at a takeover, at a gateway and in the replay](timestamps-go-back-at-takeover.md)
- [`get` by an older version's SHA-256 gave it the plain name](get-by-hash-takes-the-name.md)
- [A power cut left files that `get` had reported empty](get-power-cut.md)
- [A start without the key could leave the broadcast's records in another folder](half-set-aside.md)
- [A file with only halves left never got a whole copy again](halves-never-rebuilt.md)
- [A restarted origin took the show back before it was in step](hand-back-out-of-step.md)
- [The first origin took the show back while its feed was far behind](hand-back-to-late-feed.md)
- [A hand-back wiped the programme, and a takeover forgot the cut](hand-back-wipes-programme.md)
- [A port that was forwarded by hand was never tested](hand-forwarded-port.md)
- [A call that the network had held up undid a later one](held-up-call-overrules.md)
- [After a change of sample rate, ffmpeg and mpv played HLS at the wrong pitch](hls-pitch.md)
- [ffmpeg, mpv and VLC gave up before the show began](hls-players-give-up.md)
- [The last holder had a new address, and `get` did not try it](holder-at-new-address.md)
- [A drive that hung stopped a keeper, with no warning](hung-drive.md)
- [A keeper whose drive hung went on offering room, and held its callers up](hung-keeper-offers-room.md)
- [An origin with no source or no audience displaced one that had both](idle-origin-outranks.md)
- [A second computer in the same home proved a relay open over IPv6](ipv6-housemate-proves-open.md)
- [A relay took a joiner while one of its children was late](joiner-beside-a-late-child.md)
- [Slots that the backup lent to viewers in need went to joiners](lent-slots-go-to-joiners.md)
- [A relay displaced a child while one was late](exchange-beside-a-late-child.md)
- [A long exposure brought sound from the time off air into the show](long-exposure-carries-off-air-sound.md)
- [A mirror listed versions that it then said were not there](mirror-404-for-many-versions.md)
- [A second withdrawal moved a name's date back](mirror-date-goes-back.md)
- [A mirror followed the peer to its next broadcast](mirror-follows-next-broadcast.md)
- [A viewer on a narrow line kept free slots from the queue](narrow-viewer-keeps-slots.md)
- [A keeper that was open in both address families was called in only one](keeper-called-in-one-family.md)
- [A keeper's start deleted its owner's files in `archive/incoming`](keeper-deletes-owners-files.md)
- [One dishonest keeper could leave files out of a list](keeper-leaves-files-out.md)
- [A power cut could lose a chunk that viewers had played](last-chunk-unsynced.md)
- [The last second before an end was neither archived nor counted](last-second-before-an-end.md)
- [A backup with a later feed did not fill a short hole in the other's](late-backup-leaves-a-hole.md)
- [A request that its station had given up could replace a file that was added again since](late-request-after-a-repeat.md)
- [An encoder that caught up lost seconds from the archive](late-source-loses-seconds.md)
- [A later `add` hid a file's first copies](later-add-hides-copies.md)
- [A backup with a later feed lost or repeated seconds at a pause, an end or a reopening](later-feed-at-a-pause-or-an-end.md)
- [A viewer blamed its own line for a lying parent's trickle](liar-passes-for-a-slow-line.md)
- [A joiner gets in while liars pass one viewer along](liars-pass-one-viewer-along.md)
- [A viewer never reached a link's keeper that had a new disk](link-keeper-with-new-key.md)
- [A listed segment was gone after 12 s](listed-segment-gone.md)
- [`/live.ts` began with a picture of any age](live-ts-starts-stale.md)
- [HLS never listed the pictures of long exposures](long-exposure-hls.md)
- [`ls` of a large withdrawn folder exited with 0](long-list-withdrawn.md)
- [At low rates a full tree took more viewers than it could feed](low-rate-overbooks.md)
- [A keeper's traffic was not saved after its drive was replugged](mark-dead-handle.md)
- [Relays were measured through other viewers' narrow downlinks](measured-through-narrow-downlinks.md)
- [A failed mend left a stub that counted as a copy](mend-stub.md)
- [A mirror kept only one of two names that differed in their Unicode form](mirror-and-unicode-forms.md)
- [Mirrors kept withdrawn bytes, and missed corrections](mirror-misses-correction.md)
- [A mirror joined the halves of two versions](mirror-splices-versions.md)
- [The documented `rclone sync` emptied a mirror](mirror-sync-deletes.md)
- [Revoking a mistyped name exited with 0 where the stations had not been authorised](mistyped-revocation-elsewhere.md)
- [The pages said that a moment was lost at a takeover that lost nothing](moment-lost-at-takeover.md)
- [A month that the clock had shown too early began with the last month's traffic](month-shown-too-early.md)
- [An origin whose address changed with no break got no more decisions](moved-origin-misses-decisions.md)
- [A half whose label was damaged before the upgrade kept its keeper from retiring](nameless-half-blocks-retiring.md)
- [`get`, the mirror, the ZIP and the page named files in different ways](names-on-disk.md)
- [A keeper at 100 kbps held archiving up while it took over another's shelves](narrow-keeper-stalls-at-a-hand-over.md)
- [A neighbour's TCP connection could take a viewer's stream](neighbour-takes-stream-over-tcp.md)
- [An origin that started without its drive emptied a mirror](new-broadcast-empties-mirror.md)
- [A new key kept the leaked key's token and stream key](new-key-old-secrets.md)
- [A new port at its NAT ended a home's relaying](new-port-looks-symmetric.md)
- [After a restart or a takeover, a crowded address's joiners went first](new-run-forgets-crowded-address.md)
- [Commands said "no origin runs" just after the origin had started](no-origin-runs-while-it-starts.md)
- [The backup never took over for stations](no-takeover-for-stations.md)
- [An origin that was cut off archived video from after the end](off-air-after-a-restart.md)
- [Video from while the broadcast was ended was archived](off-air-video-archived.md)
- [An origin on an old disk let a revoked station in](old-disk-lacks-a-revocation.md)
- [An old end ended the running show](old-end-ends-show.md)
- [The program's page said "Live" over the exposure before](old-exposure-says-live.md)
- [A restored copy's old flags overruled the console](old-flags-overrule-the-console.md)
- [An old copy of origin.key brought back a token and a stream key that had been replaced](old-key-brings-back-secrets.md)
- [`get` with an old list gave a name back to an older version](old-list-swaps-versions.md)
- [A server with a replaced pass stayed the operator's at the other origin](old-pass-stays-own.md)
- [A server that the link names was a volunteer's for a moment after a start](named-server-listed-as-a-volunteers.md)
- [A leaked token survived on the backup origin](old-secrets-file-beats-new-key.md)
- [Two keepers of one home counted as two hosts](one-home-in-two-families.md)
- [One host could use up the origin's answers to newcomers](one-host-uses-up-answers.md)
- [One late slice cost a viewer six chunks](one-slice-costs-six-chunks.md)
- [One unreadable file stopped a whole keeper](one-unreadable-file.md)
- [After an outage of its upload alone, a full origin lets joiners in](one-way-outage.md)
- [A viewer shunned the only free place for 20 s](only-place-is-avoided.md)
- [With open GOPs, an export dropped frames where late and live seconds met](open-gop-at-late-seconds.md)
- [An open field or question overwrote what the console had never shown](open-field-overwrites.md)
- [After 257 starts, a correction's order was unknown](order-after-many-runs.md)
- [A keeper on the origin's computer counted among the five copies](origin-computer-among-five.md)
- [An origin refused or took apart folders that the third release had taken](origin-folder-taken-apart.md)
- [The origin held a live encoder back for good](origin-holds-live-encoder.md)
- [Both origins acted for good after one had moved](origin-moves.md)
- [A fault at the origin cut away from a healthy telescope](origin-pause-cuts-telescope.md)
- [A first origin that reached only the backup kept the show](origin-reaches-only-backup.md)
- [The origin's own page told wget that no origin confirms the list](origin-refuses-wget.md)
- [An origin that could not look up its own name archived nothing](origin-without-own-name.md)
- [After a few cuts, two origins cut one stream into different chunks](origins-cut-apart.md)
- [Two origins cut one stream differently if its keyframes were not whole seconds apart](origins-cut-out-of-phase.md)
- [Two origins that dated one source over 8 s apart lost the difference at a takeover](origins-date-far-apart.md)
- [Two origins fell out of step again after the Backup card said "ready"](out-of-step-after-ready.md)
- [A viewer whose outgoing UDP was blocked needed 17 s to turn to TCP](outgoing-udp-blocked.md)
- [A keeper with a short catalogue made a slow keeper's list fail](outgrown-keeper-spoils-list.md)
- [After the upgrade, full keepers learnt of no revocation or withdrawal](overdrawn-keepers-deaf.md)
- [The page stayed frozen after "Go on air again"](page-frozen-after-reopening.md)
- [After a reopening, the page said "Live" over the last picture from before the end](page-live-over-last-picture.md)
- [One failed download was the end of the page](page-load-is-final.md)
- [A page that was written with no origin waited for the show for ever](page-without-origin-waits.md)
- [The page stayed on "Starting" at a host that drops a folder's slash](page-without-slash.md)
- [Things that the pages said or did wrongly](pages-false-statements.md)
- [A panic under an HTTP handler left a peer half changed](panic-half-changes-peer.md)
- [A relay could keep the bulletin from the viewers below it](parent-withholds-bulletin.md)
- [After a long pause of the viewer, players stayed 4 s later for good](pause-leaves-players-late.md)
- [The replay listed a pause of the encoder's clock as a long exposure](pause-listed-as-exposure.md)
- [After a camera's pause, a stream on a modest line stayed misdated](pause-on-a-modest-line.md)
- [A paused terminal froze a peer](paused-terminal.md)
- [The queue got the places of those who were watching](places-lost-with-the-origin.md)
- [A page that had played never turned to the gateway](played-page-ignores-gateway.md)
- [A pledge of 70 MB took 86 MB](pledge-clusters.md)
- [Posted chunks broke the replay for good](posted-chunks-break-replay.md)
- [Seconds that a power cut took were not counted](power-cut-loss-not-counted.md)
- [The console misjudged the programme's room](programme-room.md)
- [One lost packet from the encoder stopped every page in Chromium](pages-stop-at-refused-video.md)
- [The token that a restored origin or a new backup printed stopped working](printed-token-dies.md)
- [A restored origin published a file that had been withdrawn](publish-while-recovering.md)
- [`publish` signed an edition with a file that could not be fetched](publish-damaged-file.md)
- [A queued joiner never learnt a lowered rate](queue-keeps-old-rate.md)
- [A short queue had no order, and a lone joiner passed for a crowd](queue-order.md)
- [An origin on an old disk reopened a broadcast whose end only queued viewers knew of](queued-viewer-cannot-show-the-end.md)
- [Viewers played seconds again between origins whose clocks were far apart](repeat-between-far-clocks.md)
- [A viewer kept an end that it had seen taken back](end-outlives-a-reopening.md)
- [An export lacked the first seconds that were asked for](export-begins-after-keyframe.md)
- [An export failed after a telescope had returned to air within one keyframe interval](export-fails-after-quick-return.md)
- [An export of a span did not name chunks that may be from off air](export-span-hides-doubts.md)
- [An export reported gaps in a file that lacked no frame](export-false-gaps.md)
- [`get` with a receipt and no list changed the dates of good files](get-redates-good-files.md)
- [The console counted a keeper again that had gone](gone-keeper-counted-again.md)
- [rclone was refused large files that had been corrected](rclone-streams-refused.md)
- [An export destroyed another program's `.part` file](export-destroys-part-file.md)
- [The export left out what a gateway's players had seen in a split](export-drops-what-gateway-showed.md)
- [An export from a late chunk's number stopped short](export-from-late-number.md)
- [A failed first start lifted the hold on old secrets](failed-start-lifts-hold.md)
- [With a full temporary folder, a rollback brought a leaked token back](full-temporary-folder-revives-token.md)
- [An encoder that is a little too slow passed for live](queueing-encoder-passes-for-live.md)
- [A raise of the rate did not ask, and viewers lost the stream](raise-does-not-ask.md)
- [A raise of the rate switched the small picture off without asking](raise-ends-small-picture.md)
- [After a raise of the rate, homes kept an upload figure that the old rate had capped](raise-keeps-old-upload.md)
- [With rare keyframes, the pages threw away the video that they were playing](rare-keyframes-freeze-pages.md)
- [An older version fetched through a receipt replaced its correction](receipt-hash-replaces-correction.md)
- [The Archive page's replay stopped at a pause in ffmpeg's pictures](replay-stops-at-ffmpegs-pause.md)
- [The Archive page never offered the replay if its list was slow to come](replay-gives-up-on-slow-list.md)
- [With open GOPs, a seek in the Archive page's replay landed at an earlier place](replay-seek-lands-earlier.md)
- [The Archive page's replay left out seconds after a change of encoder](replay-drops-seconds-at-new-encoder.md)
- [After the Archive page had given up on the decoder, Play went to the show's end](replay-skips-on-after-giving-up.md)
- [A receipt failed its folder once a withdrawn version had been replaced](receipt-lists-withdrawn-version.md)
- [After going back in the replay, the page gave a wrong time](replay-clock-after-going-back.md)
- [A second `rclone sync` deleted names with a tab or a line break](rclone-deletes-odd-names.md)
- [A keeper on a read-only drive served nothing](read-only-keeper.md)
- [A ready backup refused every station](ready-backup-refuses-stations.md)
- [The backup was called ready while a takeover would have cost two seconds](ready-before-dates-agree.md)
- [A damaged line of a receipt was passed over in silence](receipt-damaged-line.md)
- [`verify` misjudged downloads](receipt-from-get.md)
- [An encoder that reconnected stayed seconds late for good](reconnected-feed-stays-late.md)
- [A recording that the other origin played again cut the first run from the replay](recording-played-again-cuts-replay.md)
- [An origin on an empty disk took the word of a backup that had been away](recovery-from-a-stale-backup.md)
- [Viewers without UDP try relays whose TCP port is closed](relay-closed-to-tcp.md)
- [A quick restart beside a small backup made the show change hands four times](relief-is-overruled.md)
- [A removed telescope went on air through the backup](removed-telescope-on-air.md)
- [An end and a reopening left seconds out with no gap](reopening-hides-gap.md)
- [A slow camera whose pictures ffmpeg repeats looked like a line that keeps stalling](repeated-exposures-look-like-stalls.md)
- [One process number hid any number of joins](repeats-hide-joins.md)
- [The browser's replay counted a pause of the encoder as video](replay-bar-counts-a-pause.md)
- [The replay's chapters ignored a correction](replay-chapters.md)
- [The browser's replay hung where the encoder was restarted](replay-hangs-at-a-hole.md)
- [The browser's replay stood still for good where pictures had been dropped](replay-hangs-at-dropped-pictures.md)
- [The browser's replay hung at an exposure of over 15 s](replay-hangs-on-long-exposure.md)
- [VLC stopped at the first hole in a replay](replay-hole-stops-vlc.md)
- [The Archive page's replay never showed the seconds before a pause in the pictures](replay-loses-seconds-before-a-pause.md)
- [The replay of long exposures was short and silent](replay-of-long-exposures.md)
- [After a takeover, the replay took the backup's copies for the chunks that were on air](replay-prefers-unseen-twins.md)
- [One request for the replay could fill a viewer's memory](replay-query-fills-memory.md)
- [A restart during a split put a stretch in the replay twice](replay-repeats-after-restart.md)
- [The replay dropped what was on air, for video that nobody saw](replay-shows-unseen-origin.md)
- [The browser's replay stalls on a lossy line](replay-stalls-under-loss.md)
- [A parent flooded a narrow line whose reports came out of order](reports-inflate-the-rate.md)
- [Adding again revived a replaced version of another file](rerun-revives-version.md)
- [A restart of an origin that was cut off undid an end or a reopening](restart-echoes-own-end.md)
- [One origin forgot the cut, the programme or a correction](restart-forgets-decisions.md)
- [After all relays restarted, the tree regrew one level at a time](restarted-relays-regrow-slowly.md)
- [A restarted server was not let back into a full show](restarted-server-is-not-answered.md)
- [An origin restored from its key lost decisions, or had them rolled back](restore-loses-decisions.md)
- [An origin on a restored folder served its old list as whole](restored-origin-empties-mirror.md)
- [A restored origin took the show back, and then refused every station](restored-origin-takes-back-too-soon.md)
- [Two starts from one copy of a disk can share a chunk number](restores-can-share-a-number.md)
- [An interrupted retirement exited with 0](retire-interrupted.md)
- [A keeper that started without its drive retired the earlier copy below it](retire-on-copy-below-drive.md)
- [A keeper on a read-only drive never finished retiring](retire-on-read-only-drive.md)
- [`--retire` exited with 0 if it was stopped while it waited for its drive](retire-stopped-while-waiting.md)
- [A keeper could never retire with chunks that too few keepers took](retire-stuck-on-unlisted-chunks.md)
- [Retiring with another broadcast's link deleted the shelves](retire-with-other-link.md)
- [`--retire` reported success while the archive's drive was not mounted](retire-without-archive-drive.md)
- [False statements about a retired keeper](retired-keeper-statements.md)
- [Retiring keepers took withdrawals and revocations with them](retiring-loses-decisions.md)
- [A revocation at the origin that stood by did not hold](revoke-at-standby.md)
- [Revoking a name in another Unicode form revoked nothing](revoke-name.md)
- [A rush doubled the depth of a thin tree](rush-doubles-a-thin-tree.md)
- [One second was lost at a takeover, in three ways](second-lost-at-takeover.md)
- [`get` gave up at once on a second outage, and never on a busy holder](second-outage.md)
- [Viewers played a second twice when two origins met](second-played-twice-after-split.md)
- [Removing a telescope on both consoles gave an error](second-removal-refused.md)
- [After a reopening during a split, the export had one second twice](second-twice-after-reopening.md)
- [A running origin wrote over an edit of `secrets.json`](secrets-edit-overwritten.md)
- [A restored origin kept a leaked token while three keepers were off](secrets-wait-for-recovery.md)
- [Faults that were seen once, tried again](seen-once.md)
- [A server could not join while phones held the origin's places](server-cannot-join.md)
- [A server that was back from an outage was starved for good](server-starves-after-outage.md)
- [A public relay stayed "not open" for minutes](server-stays-not-open.md)
- [A service was installed with settings that cannot work](service-settings.md)
- [After each Ctrl-C, the export said that two origins had shown different pictures](short-last-chunk-is-a-rival.md)
- [A short outage of the first origin's site cost seconds only if there was a backup](site-outage-loses-seconds.md)
- [`site` wrote the public page into the origin's data folder](site-in-data-folder.md)
- [`umbra site` failed once the origin's name was gone](site-without-origin-name.md)
- [A withdrawn file that `add` skipped became the newest version](skipped-add-outranks-correction.md)
- [An origin kept its slots for viewers that had left long ago](slots-kept-for-the-long-gone.md)
- [A camera with a slow clock fell ever further behind](slow-clock-stays-late.md)
- [A lower pledge could cost an acknowledged copy while extra ones would have done](slow-deletion-costs-acknowledged-copy.md)
- [A keeper over 2 s of round trip away never counts](slow-holder-never-counts.md)
- [Slow holders kept a peer's other downloads waiting](slow-holders-block-fast.md)
- [The page's replay stalled on a line that lost 1% of its packets](page-replay-stalls-under-loss.md)
- [Transfers starved on slow lines](slow-lines-starve.md)
- [`get` by name gave an older version while a slow origin knew the newer](slow-origin-older-version.md)
- [A slow path to one keeper held an add up](slow-path-holds-add.md)
- [Keepers that pass pieces on slowly held an add up](slow-pulls-hold-add.md)
- [A viewer keeps serving an old list after a short outage](slow-search-keeps-an-old-list.md)
- [A fault of 3 s cost more with a small backup than with none](small-backup-longer-faults.md)
- [A small backup turned a short freeze into lost seconds](small-backup.md)
- [An origin on a snapshot, or on an early copy, let a revoked station in](snapshot-lacks-a-revocation.md)
- [After a short hole, the sound ran ahead of the picture for up to 2 s](sound-early-after-a-hole.md)
- [After a long pause of the picture, the sound stayed late for good](sound-late-after-camera-pause.md)
- [A list claimed to be complete for a time in which the other origin had archived a file](span-in-a-split.md)
- [After a split, players decoded one telescope's frames on another's picture](splice-joins-other-pictures.md)
- [When a split healed, viewers played a second twice or lost one](split-heals-with-a-repeat.md)
- [SRT lost what was sent during a freeze of the origin, and its last frames](srt-loses-frames.md)
- [Video that SRT lost was counted nowhere](srt-loss-not-counted.md)
- [A second origin took an SRT port that was in use](srt-port-shared.md)
- [An SRT encoder that reconnected with a queue stayed late, and passed for live](srt-queue-stays-late.md)
- [A chunk was called archived with one real copy](stale-acks.md)
- [A stall made a narrow line pass for a wide one](stall-makes-a-line-wide.md)
- [A relay that had been frozen fed a child that had left](stall-passes-for-distance.md)
- [An outage of the backup's line changed the telescope for everybody](stand-in-overrules-the-cut.md)
- [The console that stood by confirmed decisions, and dropped them](standby-drops-decisions.md)
- [Chunks stayed on the origin that stood by, while the other said "safe"](standby-keeps-its-spool.md)
- [A standby went on sending a stream that nobody wanted](standby-keeps-sending.md)
- [The console that stood by said "At risk" all through a healthy show](standby-says-at-risk.md)
- [The origin that stands by could see a risk in a healthy show](standby-sees-a-false-risk.md)
- [A station that was restarted between two tries left its correction with "order unknown"](station-restart-forgets-places.md)
- [A title card's seconds were taken for each other](still-picture-passes-for-a-repeat.md)
- [A stranger's word on depth and on notes was trusted](strangers-word-on-depth-and-notes.md)
- [Relays took more children than their upload feeds](stronger-origin-overbooks.md)
- [A viewer stayed on TCP, and on a dead connection](stuck-on-tcp.md)
- [rclone could sync with a list that was not current](sync-from-a-dated-list.md)
- [A takeover just after a cut lost the new telescope's first seconds](takeover-after-cut.md)
- [After a takeover the queue was let in on both origins' uploads](takeover-lets-queue-overbook.md)
- [A takeover replaced a shown second with one that was never shown](takeover-replaces-shown-second.md)
- [A test that came over TCP made a relay "open" for UDP](tcp-test-proves-udp.md)
- [The documented command for two origins dropped frames](tee-recipe-drops-frames.md)
- [An edition with a telescope named `edition.jsonl` could not be fetched](telescope-named-as-edition.md)
- [The test of two origins on one key passed only by chance](two-origins-test-by-chance.md)
- [Tests raced an origin's start, and a dial's timeout](tests-raced-a-start-and-a-dial.md)
- [Two keepers together can leave a file out of a list](two-keepers-shorten-a-list.md)
- [The replay changed between two senders of one telescope every second](two-senders-take-turns.md)
- [Unfinished entries beyond a checkpoint's list counted as archived](unfinished-entries-beyond-the-list.md)
- [One freeze left a confirmed correction with "order unknown"](unheard-entry-rivals-correction.md)
- [A fast peer had no limit on TLS handshakes](unlimited-handshakes.md)
- [An upload that was acknowledged and never listed took room for good](unlisted-upload-stays.md)
- [A data folder below a folder of mode 711 could not be used](unlistable-parent.md)
- [Unread events stopped the archive](unread-events.md)
- [An end that the disk had refused answered 204](unsaved-end-answers-204.md)
- [An upgraded origin that was restored forgot a lowered rate](upgraded-origin-forgets-lowered-rate.md)
- [The seconds in `not-wanted/` could not be played](unwanted-copy-does-not-play.md)
- [The upload limit did not hold for every byte](upload-limit-passed.md)
- [UPnP asked the proxy](upnp-through-proxy.md)
- [An unchanged --reopen undid a later end after a restore](usual-reopen-flag.md)
- [`verify --data` passed a damaged roster](verify-data-passes-damaged-lists.md)
- [`verify --data` passed a keeper that had lost a shelf and its catalogue](verify-passes-emptied-keeper.md)
- [`verify` waited anew for each shelf of a holder that had left](verify-waits-for-each-shelf.md)
- [Viewers forgot a backup that their link lacked](viewer-forgets-backup.md)
- [After a pause in the pictures, VLC froze for good on HLS](vlc-stops-at-dropped-pictures.md)
- [The origin wrote volunteers' addresses to disk](volunteers-addresses-on-disk.md)
- [`vouch` brought a leaked token back](vouch-revives-secrets.md)
- [A watch at the origin ended when the origin restarted](watch-at-origin-ends-at-restart.md)
- [A watch missed a frame that came and went while it was adding others](watch-blind-during-a-pass.md)
- [`add --watch` ended when the origin restarted and keepers were late](watch-dies-at-origin-restart.md)
- [A watch exited with 1 after a chmod or a hard link](watch-fails-after-chmod.md)
- [`add --watch` called renamed frames on an exFAT card failed](watch-fails-renamed-on-card.md)
- [A watch took a scratch file for a frame, and a frame for a scratch file](watch-misjudges-files-around-a-pass.md)
- [`add --watch` exited with 0 though frames had been replaced before they were archived](watch-misses-replaced-frames.md)
- [A watch failed because its folder was away for a moment](watch-share-away.md)
- [`add --watch` took a long capture for a temporary file](watch-skips-long-capture.md)
- [A stopped watch exited with 0 and left a frame out](watch-stopped.md)
- [wget was refused a file whose time had been set back](wget-and-a-time-set-back.md)
- [wget could not mend its own short file while the origin was off](wget-never-mends-short-file.md)
- [The documented wget command cut a mirror's good files short](wget-truncates-mirror.md)
- [rclone fails once a mirrored file's name has become a folder's](rclone-file-becomes-folder.md)
- [A reopening lost to an earlier end](reopening-loses-to-a-fast-clock.md)
- [After a restore, every moment of the archive was on viewers' screens](restore-shows-every-moment.md)
- [A restored origin with `--reopen` archived the break](restored-origin-archives-the-break.md)
- [A part that was shown after `--reopen` on a copy was taken for a break](reopened-part-taken-for-a-break.md)
- [A split made a cut that the operator never made](split-forges-a-cut.md)
- [The seconds of the telescope on air were "not wanted"](stand-in-not-wanted.md)
- [One flipped bit at a keeper emptied half of a mirror](rotten-catalogue-empties-mirror.md)
- [Withdrawing by SHA-256 took every name with those bytes](withdraw-hash-takes-other-names.md)
- [No file could be withdrawn while an edition was out of reach](withdrawal-needs-editions-keepers.md)
- [After a large withdrawal every page cost half a second](withdrawals-slow-pages.md)
- [A withdrawn file kept `get` from making a folder of its name](withdrawn-file-blocks-folder.md)
- [`get --replace` put a withdrawn version over its correction](withdrawn-version-replaces-correction.md)
- ["Within" refused "5 seconds"](within-refuses-words.md)
- [A click on a frozen origin overwrote the other origin's decision](woken-origin-overwrites.md)
- [A keeper and an origin took the folder below an unmounted drive for their own](writes-below-the-mount.md)
- [A blackout of any length counted as 8 s](blackout-counted-as-8-s.md)
- [The keys of the report's `peak` no longer added up to the audience](peak-counts-people-twice.md)
- [A sender's failed line counted as a pause of the show](cut-sender-was-a-pause.md)
- [A direct encoder's failed line counted as a pause, and a restart ended a blackout](cut-encoder-was-a-pause.md)
- [The report took an outage of the origin's line for an empty audience](outage-reported-as-no-audience.md)
- [`umbra plan` gave advice that did not hold](plan-promised-everybody-a-picture.md)
- [A reopening counted as a dark second](reopening-counted-as-a-loss.md)
- [The report gave wrong causes around a takeover and an end](report-gave-wrong-causes.md)
- [The report called a takeover a restart](takeover-called-a-restart.md)
- [Servers from one disk image were listed as one](cloned-servers-had-one-line.md)
- [A server that was replaced within 7 s was listed twice](quick-replacement-listed-twice.md)
- [A server that took over 7 s to restart raised no warning](slow-restart-unreported.md)
- [A rehearsal's viewers were counted in the show](rehearsals-viewers-counted.md)
- [A backup took a rehearsal's viewers as witnesses](rehearsals-viewers-are-witnesses.md)
- [A restored origin took a leaked stream key through a tunnel](tunnel-lets-old-secrets-in.md)
- [A restored origin's usual `--reopen` undid the end if its keepers were off](usual-reopen-flag-outlasts-its-minute.md)
- [The console's queue was far too short when the link's servers failed](queue-lacked-last-seconds-of-each-wait.md)
- [The report blamed one restart for every loss of a show with a queue](one-restart-blamed-for-all.md)
- [A long outage of under half of the audience was neither dark nor unknown](cut-off-minority-was-hidden.md)
- [A restart turned a sender's failed line into a time off air](restart-hid-a-cut-sender.md)
- [A copy's doubt did not end after the clock was set back](doubt-outlasts-a-clock-set-back.md)
- [A backup kept seconds that the first origin had lost, and never archived them](backup-sat-on-lost-seconds.md)
- [After `close`, a removed telescope's key worked again at a restored origin](closing-forgot-removed-telescopes.md)
- [A stop gave up on waiting video after one stall of the disk, and exited with 0](stop-gave-up-after-one-stall.md)
- [Viewers lost the announcement for a moment at a takeover](takeover-hid-the-announcement.md)
- [After `--reopen` on a copy, `export` doubted the first minute](reopened-minute-in-doubt.md)
- [An end or a reopening was confirmed before any other computer had it](end-confirmed-with-nobody-told.md)
- [Viewers were told of an end as if it were sure, though the other origin was silent](end-said-to-be-sure.md)
- [A restored origin took its old secrets through a tunnel, and went on air after an end](old-secrets-from-own-computer.md)
- [An old copy of a closed archive's origin archived a show that the closed list lacks](show-archived-after-closing.md)
- [After a lost disk, `close` forgot a sender of which no keeper had heard](debts-that-no-keeper-heard.md)
- [The first origin returned beside its replacement, and both acted](first-origin-returns-beside-replacement.md)
- ["Keep the old stream key" revived a removed telescope's key without asking](keeping-secrets-revives-a-telescope.md)
- [The console counted viewers who were behind as watching the small picture](small-picture-counted-unseen.md)
- [An origin beyond a split gave too low a count of archived items as whole](archived-count-called-whole.md)
- [A backup that woke from a freeze dropped the end that had waited for it](woken-origin-drops-the-end.md)
- [A click on "vouch" or "Keep the old stream key" took effect however long it had waited](late-vouching.md)
- [A restored copy put the show from before an earlier restart in doubt](copy-doubts-earlier-runs.md)
- [A key that was restored with `--backup --stdin` broadcast after the end](restored-backup-airs-stdin.md)
- [An origin that was restored with `--backup` closed over a sender](restored-backup-forgets-debts.md)
- [One keeper that had missed the new secrets confirmed the old ones](stale-keeper-lifts-the-hold.md)
- [A snapshot with a standing `--reopen` undid the end, though the keepers had it](snapshot-with-reopen-flag.md)
- [After a restart the console no longer missed the backup, and called an ended show idle](restart-forgets-absent-backup.md)
- [After a lost disk, `close` took the silence of cut-off keepers for evidence](lost-disk-trusts-silent-keepers.md)
- [`close` succeeded while another origin knew none of the keepers](closing-missed-by-another-computer.md)
- [`authorise` made a station file for a closed archive](station-file-for-a-closed-archive.md)
- [`service install` put the pass where every user could read it](pass-in-the-unit.md)
- [A break lasted until the second reopening if the first origin never returned](first-reopening-only-in-the-log.md)
- [A restart soon after `--reopen` put the show since then in doubt](restart-after-reopen-doubts-the-show.md)
- [After the first origin was replaced as the manual says, both origins were backups](two-backups.md)
- [After an upgrade, `close` forgot a sender whose seconds still waited on the origin's disk](upgrade-forgot-waiting-senders.md)
- [An origin that was off since an earlier end marked the later show as off air](returning-origin-hid-the-show.md)
- [The console called seconds lost that their sender had delivered again](redelivered-seconds-counted-lost.md)
- [The manual allowed `data` in the packaged relay's settings, where it cannot work](packaged-relay-data-folder.md)
- [An end that is heard of after the closing shrinks the closed show](late-end-shrinks-closed-show.md)
- [A copy's doubt outlived an origin that had settled it](doubt-outlived-the-origin.md)
- [A viewer played a second twice after it had waited in vain for an origin's time](second-twice-after-waiting-for-the-time.md)
- [A viewer said "live" while its small picture's next second waited behind a gap](small-second-waits-behind-a-gap.md)
- [An origin believed keepers that had missed a run on another computer](keepers-answered-for-a-long-break.md)
- [A backup with no keepers was never ready if it met the other origin late](late-backup-never-ready.md)
- [The console counted a keeper twice after it had lost its disk](keeper-counted-under-two-keys.md)
- [Two false halves stood in for a copy](false-halves-stood-in.md)
- [`close` forgot a station's 17th unfinished `add`](seventeenth-add-forgotten.md)
- [After a lost disk, `close` waited for an `add` that had finished](settled-debt-came-back.md)
- [An origin took orphans in, and told them to go in the next round](origin-grants-what-it-cannot-keep.md)
- [A branch of the small picture went dark behind one late viewer of the full one](small-branch-waits-behind-a-leaf.md)
- [A viewer that had to move spent its time on a relay that was behind it](forced-move-tries-a-late-relay.md)
- [A relay that woke from a pause gave away the slot of an overdue trial](overdue-trial-takes-no-slot.md)
- [A viewer stopped searching under a slow parent, because of requests that had been in vain](vain-requests-stop-a-search.md)
- [A rush pushed the origin over its `--upload`](rush-passes-upload.md)
- [A viewer that had to move drew on several peers for 10 s](forced-move-never-ends.md)
- [An origin's restart made viewers at a carrier's address give the full picture up](silence-counts-as-a-full-line.md)
- [A viewer that was losing seconds stopped holding joiners back](losing-viewer-stops-holding-joiners.md)
- [Behind a firewall that throttled UDP, a viewer called its line slow](throttled-udp-passes-for-a-slow-line.md)
- [A keeper that retired after `close` kept its last shelf for 45 s](late-upload-held-up-retiring.md)
- [Two keepers together could leave a file out of a list](two-keepers-shortened-a-list.md)
- [A child was sent away beside a free slot, because its line stalled during its search](stall-uses-up-a-search.md)
- [The Archive page and the keeper's page kept stale words](stale-words-on-archive-pages.md)
- [The origin uploaded held seconds that its keepers still had](uploading-what-keepers-have.md)
- [An older POST /source took over from a newer one](older-post-takes-over.md)
- [A caller that had given up was let in after its wait](abandoned-caller-acts-after-its-wait.md)
- [`add` crawls on a computer that pauses](add-crawls-on-a-pausing-computer.md)
- [The archive's calls changed, and their version did not](archive-calls-changed-without-a-version.md)
- [The Archive page wrote its offer of the replay once](archive-page-offers-an-old-replay.md)
- [A backup guessed from its link whether to hide](backup-guesses-whether-to-hide.md)
- [A console that was open through a restart threw its token away](console-drops-a-held-token.md)
- [An origin that held its secrets took a replaced token that it had once printed](held-origin-takes-a-printed-token.md)
- [After "Keep the old stream key", a removed telescope's key came back](newcomers-release-held-telescopes.md)
- [A restarted origin refused the encoder though its viewers were there](viewers-end-no-hold.md)
- [A held origin took a replaced pass, and its --reopen undid an end](pass-and-reopen-outside-the-hold.md)
- [Replacing an origin ended --trusted-keeper](replacement-ends-trust.md)
- [add published a station's key inside a plain image of a card](plain-disk-image-is-published.md)
- [An origin in the wrong folder warned nobody](origin-in-the-wrong-folder.md)
- [The recipe for two origins left the first one with no feed](backup-recipe-lacks-rtmp.md)
- [Both origins called sound off air, and one that stood by could archive none](both-origins-call-sound-off-air.md)
- [The simulator's checker read the other picture's slots too early](checker-reads-a-stale-counterpart.md)
- [`close` shut out the last frames of a watch on a large folder](close-cuts-off-a-large-watch.md)
- [After an upgrade, `close` did not wait for video that the sixth release had set aside](close-forgets-earlier-aside.md)
- [`close` named keepers that were running](close-names-keepers-that-are-up.md)
- [After a long show, a closed archive could not be listed through slow keepers](closed-long-show-fails-every-list.md)
- [A cut away from a long exposure lost its commentary](cut-drops-an-exposures-sound.md)
- [An origin that heard nobody confirmed its controls](cut-off-console-confirms-controls.md)
- [A door that closed after the tunnel was up was never noticed](door-closes-later.md)
- [Sound with no picture did not reach the export](export-lacks-archived-sound.md)
- [A server that hid an origin sent more than its upload limit](forwarding-passes-upload-limit.md)
- [Going back took the viewer's store for the show](going-back-takes-its-store-for-the-show.md)
- [One hiccup a second tied a viewer to a parent that had no stream](hiccups-excuse-a-dry-parent.md)
- [A hung camera in reserve got pictures of a break archived](hung-reserve-archives-a-break.md)
- [A new command at an old origin undid a correction](jobs-kept-their-version.md)
- [The manual's recipe made a film of 57 years](joined-seconds-last-decades.md)
- [Junk, one keeper or a download at a hidden origin's doors starved its senders](junk-at-doors-starves-senders.md)
- [A keeper at a hidden origin's site counted as a host for everybody but that origin](keeper-at-hidden-site-counts.md)
- [A watch on a large folder missed frames with no word](large-watch-misses-frames.md)
- [A large withdrawal let an outdated keeper bring an earlier one back](large-withdrawal-revives-an-earlier-one.md)
- [An encoder that began behind passed for live](late-encoder-passes-for-live.md)
- [A late takeover dropped seconds that the backup had, and counted none](late-takeover-drops-seconds.md)
- [A slow upload lost the replay of a long show](long-replay-loses-the-show.md)
- [An origin with a damaged record forgot that it was hidden](lost-record-forgets-hiding.md)
- [A new broadcast in the same folder published the old one's sound](new-broadcast-publishes-old-sound.md)
- [A new keeper waited for dead peers, and nothing was archived meanwhile](new-keeper-waits-for-dead-peers.md)
- [`--no-backup` did not forget the backup's site](no-backup-keeps-the-backups-site.md)
- [Once a backup had ever run, viewers gave no lost seconds back](no-give-back-after-a-backup.md)
- [Each viewer of an older release counted as 65,536 people](old-viewer-counts-as-65536.md)
- [One server that could not reach the keepers stopped a hidden origin's archive](one-server-stops-a-hidden-archive.md)
- [A git clone and an edited secrets.json were refused](ordinary-files-were-refused.md)
- [A restarted origin kept its own slots from joiners for 20 s](origin-doubts-its-own-slots.md)
- [A hidden origin took its own last run for the other origin](origin-takes-its-last-run-for-the-other.md)
- [A slow page kept children that could not catch up](page-keeps-children-that-cannot-catch-up.md)
- [The page outgrew its limits](page-outgrew-its-limits.md)
- [A pause moved by a second](pause-moves-after-a-burst.md)
- [A paused client blamed the network](paused-client-blames-the-network.md)
- [Pauses made a relay overrate its line for good](pauses-overrate-a-line.md)
- [A peer that kept pausing sent half of its upload, and admitted viewers for all of it](pauses-starve-children.md)
- [A peer took a long exposure for a break](peer-takes-an-exposure-for-a-break.md)
- [The chosen telescope's queue was thrown away after a restart, or behind another's](queue-finds-no-hole.md)
- [The replay ignored "Save data" if a peer had only the full picture](replay-ignores-save-data.md)
- [After a restart, and when going back, keyframes inside a chunk were passed over](replay-skips-keyframe-after-restart.md)
- [A replay stayed short for minutes after a drop](replay-stays-short-after-a-drop.md)
- [The report's dark seconds are wrong in three kinds of outage](report-miscounts-outages.md)
- [Resting keepers were called 36 s late](resting-keepers-are-called-late.md)
- [After a short drop, a sender sent several copies for good](sender-sends-several-copies.md)
- [A server moved below a home viewer, and stayed there](server-steps-down.md)
- [A viewer that ran in short turns missed its parent's death](short-turns-hide-a-parents-death.md)
- [A queue on a tight or stalling line published a break](slow-queue-publishes-a-break.md)
- [Five small faults of the pages](small-faults-of-going-back.md)
- [A viewer of the small picture knew no keeper](small-picture-knows-no-keeper.md)
- [The stand-in stayed on air after an outage of all telescopes](stand-in-stays-after-an-outage.md)
- [A file, or a slow camera, was taken for a queue](start-is-taken-for-a-queue.md)
- [A station kept the archive open though it had delivered everything](station-owes-what-it-has-delivered.md)
- [The status said that nothing was owed just before `export` said that something was](status-lags-the-origins-debt.md)
- [One stray timestamp in sixty halved the show's speed](stray-timestamp.md)
- [A takeover sent an encoder's whole queue down the tree](takeover-floods-the-tree.md)
- [`export` stepped back at a takeover, and named nothing](takeover-steps-back-unnamed.md)
- [Taps went astray on a phone that was held sideways](taps-on-a-phone-held-sideways.md)
- [On a title card, `/played` passed over 16 s with no gap](title-card-hides-a-gap.md)
- [A dead camera's microphone was published, though another telescope was on air](unaired-microphone-is-published.md)
- [After the end, pages uploaded with no notice and no switch](upload-with-no-notice-after-the-end.md)
- [A restarted server asked a door that led nowhere, for ever](waitlisted-server-keeps-a-dead-door.md)
- [A watch passed over a folder that it could not list](watch-passes-over-an-unlisted-folder.md)
- [A yes from before the page was connected held on the next network](yes-before-the-address.md)
