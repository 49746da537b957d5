# Bugs

Each file says who found a bug, how it showed, its cause, its fix and its test.
[Known bugs](../../docs/known-issues.md) and [the limits](../../docs/promises.md) say what those that are left mean for an operator, and their tests are [expected to fail](../../docs/dev/testing.md#open-bugs).

## Saved tallies that were lost, denied or saved twice

| | What happened | State |
| --- | --- | --- |
| [N1](N1-id-saved-beside-a-liar-and-a-restore.md) | An id was saved twice beside a liar and a restored voter | fixed |
| [N2](N2-restored-voter-counts-itself.md) | A restored voter counted its own word | fixed |
| [FH1](FH1-moved-authority-leaves-its-history.md) | An authority that moves leaves its history behind | fixed |
| [XC1](XC1-retired-voter-takes-a-fresh-tally.md) | A voter was retired with the only record of a fresh tally | fixed |
| [FH2](FH2-last-round-of-a-term.md) | A term's last round never reaches the new voters | fixed |
| [FH3](FH3-two-manifests-in-a-row.md) | After two manifests in a row, the history stays two terms back | fixed |
| [FH4](FH4-voters-that-return.md) | Voters that return never learn what was saved meanwhile | fixed |
| [FH5](FH5-retired-authority.md) | A retired authority's tallies vanish as disks are replaced | fixed |
| [FH6](FH6-archiver-does-not-refill.md) | A replaced or damaged archiver does not refill | fixed |
| [FH7](FH7-rotated-voter-counts-as-gone.md) | A rotated voter counts as gone, so pruning destroys a saved tally | fixed |
| [FH8](FH8-prune-trusts-a-damaged-archive.md) | `prune` deleted on the word of a file that `verify` called forged | fixed |
| [FH9](FH9-cursor-skips-an-authority.md) | A cursor silently skipped an authority that was new, or that its host did not know | fixed |
| [FH10](FH10-one-id-in-two-slots.md) | One id was saved in two slots | fixed |
| [FH11](FH11-id-saved-again-while-copying.md) | An id is saved again by voters that lack it | fixed |
| [FH12](FH12-late-override-undoes-a-tally.md) | A forced handover that came late undid saved tallies | fixed |
| [FH13](FH13-only-voter-denies-archivers.md) | An only voter with a new disk calls empty what archivers hold | fixed |
| [FH14](FH14-stranded-slots-hide-tallies.md) | Over 64 stranded slots hid older tallies from new voters | fixed |
| [FH15](FH15-decisions-exits-0-with-rounds-missing.md) | `decisions` and `archive` exited 0 with rounds missing | fixed |
| [FH16](FH16-follower-on-a-host-that-is-no-voter.md) | A follower on a host that is no voter got nothing, and no error | fixed |
| [YF1](YF1-follower-waits-for-the-oldest-slot.md) | A follower on a host that is no voter got no outcome while nobody could say where the history begins | fixed |
| [YF2](YF2-gap-of-a-stranded-round-names-saved-tallies.md) | A stranded round's `data_loss` gave a false reason, and its cursor skipped tallies that the archivers held | fixed |
| [YF3](YF3-follower-is-denied-what-archivers-hold.md) | A follower got `data_loss` for tallies that both archivers held | fixed |
| [YF4](YF4-clock-ahead-hides-outcomes-from-a-follower.md) | A clock that was ahead for a moment hid outcomes from a follower on a host that is no voter | fixed |
| [FH17](FH17-long-period-repeats-events.md) | With a period over a minute, each poll repeated the motion and its failure | fixed |
| [FH18](FH18-prune-under-fast-clocks.md) | Under fast clocks, prune deletes a tally in force and forgets its id | fixed |
| [FH19](FH19-wrong-clock-shortens-cursors-and-lists.md) | Under one wrong clock, a new cursor missed rounds, and `decisions` left rounds out | fixed |

## Honest hosts quarantined, and access that did not end

| | What happened | State |
| --- | --- | --- |
| [FQ1](FQ1-two-manifests-with-one-number.md) | Two manifests with one number got honest hosts quarantined | fixed |
| [FQ2](FQ2-revoke-only-rotates.md) | `--revoke` only rotated a host whose next key was enrolled | fixed |
| [FQ3](FQ3-retired-keys-allow-an-action.md) | `verify --allows` took a tally that revoked keys made after their retirement | fixed |
| [FQ4](FQ4-slow-office-clock.md) | A slow clock at the office let a rotation end a quarantine | fixed |
| [FQ5](FQ5-replaced-credential-keeps-working.md) | A replaced credential kept working if the command could not dial its host | fixed |
| [FQ6](FQ6-credential-as-root.md) | `qmesh credential`, run as root, locked a host out of its old key | fixed |
| [FQ7](FQ7-key-file-without-newline.md) | `credential --replace` spoilt a key file that had no last newline | fixed |
| [FQ8](FQ8-readmitted-host-gets-no-messages.md) | A host that was readmitted with no further key got messages only from its neighbours | fixed |
| [FQ9](FQ9-retyped-name.md) | Retyping `north` as `North` retired the authority | fixed |
| [FQ10](FQ10-newer-twin-halts.md) | Of two processes with one key the newer halted, if it had no `data/` | limit |
| [FQ11](FQ11-replaced-operator-commands.md) | A replaced operator's key opened a breaker | fixed |
| [FQ12](FQ12-quiet-gateway-obeys-old-keys.md) | A gateway obeyed replaced voters' keys until the next round | fixed |
| [FQ13](FQ13-revoked-host-returns.md) | A revoked host voted again with no `--readmit` | fixed |
| [FQ14](FQ14-fast-host-clock.md) | A host whose clock had been ahead freed a culprit at a rotation | fixed |
| [FQ15](FQ15-second-override.md) | After two forced handovers, replaced keys still allowed an action | fixed |
| [FQ16](FQ16-crafted-export.md) | A crafted export tied up `qmesh verify` | fixed |
| [FQ17](FQ17-draft-and-review-slips.md) | `draft` swapped keys and left hosts out silently, and the review missed changes | fixed |

## Breakers and orders

| | What happened | State |
| --- | --- | --- |
| [FG1](FG1-late-order-dropped.md) | An order that came after a newer one was dropped, and gateways closed what an operator had shed | fixed |
| [FG2](FG2-old-close-on-another-coil.md) | An old close followed a newer open on a breaker with two coils | fixed |
| [FG3](FG3-old-close-after-a-pause.md) | After a pause or a cut, an old close was sent although a newer open was saved | fixed |
| [FG4](FG4-second-restore.md) | A proposer that had been cut off restored again | fixed |
| [FG5](FG5-overtaken-order-unmarked.md) | The actuator handed over an overtaken order with no mark | fixed |
| [FG6](FG6-retained-reading-revived.md) | Three reconnections made a dead meter's retained value count | fixed |
| [FG7](FG7-stalled-log.md) | The gateway stopped switching when its log was not read | fixed |
| [FG8](FG8-edited-address-forgets.md) | An edited address or an upgrade forgot what was shed | fixed |
| [FG9](FG9-standby-repeats.md) | A standby or a follow-up repeated a restore or a pulse | fixed |
| [FG10](FG10-stage-lowered.md) | A proposal lowered a stage | fixed |
| [FG11](FG11-smaller-order-never-written.md) | After an RTU lost its set point, smaller orders were never written | fixed |
| [FG12](FG12-overdue-slot-stops-proposals.md) | One overdue slot stopped a gateway's proposals for good | fixed |
| [FG13](FG13-decide-takes-an-expired-tally.md) | Decide reported success for a tally that had expired | fixed |
| [FG14](FG14-host-leaves-electorate.md) | Orders were missed once the host had left the electorate | fixed |
| [FG15](FG15-actuator-panics.md) | The actuator panicked if its host answered late at a start | fixed |
| [FG16](FG16-wrong-pages.md) | A failed order did not page, and a good restore did | fixed |
| [FG17](FG17-control-character-in-id.md) | A carriage return in an id kept its order from MQTT devices | fixed |
| [FG18](FG18-slow-clock-revives.md) | A clock that was set back, dead or slow revived an order | limit |
| [FG19](FG19-fast-clock-drops.md) | A clock that was ahead for a moment dropped an order, or held back all new ones | fixed |
| [FG20](FG20-refused-manifests-raise-no-alarm.md) | One wrong bit in an old manifest stopped all orders, with no alarm | fixed |
| [FG21](FG21-year-one-date.md) | A reading dated 0001-01-01 counted as fresh | fixed |
| [FG22](FG22-rounded-values.md) | 2.5 was written as 3, and a tie between decimal steps went up | fixed |
| [FG23](FG23-empty-reply.md) | One empty reply crashed any follower | fixed |
| [FG24](FG24-start-misses-an-order.md) | A start missed an order in force, and Last named an overtaken one | fixed |
| [FG25](FG25-example-takes-another-tally.md) | The example authority took another round's tally for its own | fixed |
| [FG26](FG26-conflict-unseen.md) | Conflicting orders raised no alarm, or did not page | fixed |
| [FG27](FG27-dead-units-starve.md) | Dead units behind a converter made a sound meter stale | fixed |
| [FG28](FG28-proposes-for-nothing.md) | A gateway proposed while its reading asked for nothing | fixed |
| [GV1](GV1-old-row-of-unknown-direction-is-not-shed.md) | An old row that sheds under an unknown name is held back after the upgrade | fixed |

## Handovers, open slots, and voting that stopped

| | What happened | State |
| --- | --- | --- |
| [FR1](FR1-no-order-while-a-handover-waits.md) | No order was obeyed while a handover waited | fixed |
| [FR2](FR2-no-recovery-after-a-stall.md) | After a pause of 3 s the mesh never recovered | partly fixed |
| [FR3](FR3-rounds-of-a-wait-unreadable.md) | Hosts that missed a round of a waiting handover could not read it | partly fixed |
| [FR4](FR4-new-opener-stops-rounds.md) | A manifest that moved the proposer stopped all rounds while its handover waited | fixed |
| [FR5](FR5-true-tallies-cannot-be-judged.md) | True tallies and archives were "cannot judge" | limit |
| [FR6](FR6-late-failure-stops-pruning.md) | A slot that was archived as empty failed later, and pruning stopped there for good | fixed |
| [FR7](FR7-restart-of-a-large-host.md) | A clean restart of a host with over a third of the agents stops archiving | fixed |
| [FR8](FR8-open-slots-crowd-out-others.md) | Past 64 stranded slots, or 128 running rounds, rounds stayed overdue | fixed |
| [FR9](FR9-shorter-deadline.md) | After a manifest shortens the deadline, a read ends a running round | fixed |
| [FR10](FR10-review-misses-a-lost-handover.md) | The review did not say that a manifest would stop an authority | fixed |
| [FR11](FR11-export-expires-at-a-handover.md) | Any change of term made an export expire at its deadline | fixed |
| [FR12](FR12-rounds-in-the-past.md) | A round in 1970 stopped pruning, and one saved years ago hung `archive` and `decisions` | fixed |
| [XC2](XC2-rotating-a-quorum-loses-slots.md) | Rotating all voters' keys at once loses slots | partly fixed |

## Messages

| | What happened | State |
| --- | --- | --- |
| [FM1](FM1-empty-batches-freeze-the-host.md) | Empty batches on `Exchange` froze the whole host | fixed |
| [FM2](FM2-three-calls-run-a-host-out-of-memory.md) | Three calls within the limits ran a host out of memory | fixed |
| [FM3](FM3-queued-message-vanishes.md) | A queued message vanished with no gap | limit |
| [FM4](FM4-confirmed-messages-undeliverable.md) | Confirmed messages ended `undeliverable` | limit |
| [FM5](FM5-moved-agent-gets-an-old-message.md) | An agent that was moved back got a consumed message again, unmarked | fixed |
| [FM6](FM6-handed-over-late.md) | A message behind a full socket was handed over after its expiry | fixed |
| [FM7](FM7-fresh-messages-dropped-as-expired.md) | Fresh messages were dropped as expired | fixed |
| [FM8](FM8-stalled-receiver-stops-others.md) | One stalled receiver stopped the messages of the other agents on its host | fixed |
| [FM9](FM9-stream-stuck-after-a-return.md) | A pair's stream was stuck after its receiver was moved and moved back | fixed |
| [FM10](FM10-consumed-receipts-stop.md) | `consumed` receipts stopped after 8,192 expiries | fixed |
| [FM11](FM11-a-mail-stops-for-good.md) | A `Mail` stopped for good | fixed |
| [FM12](FM12-older-receiver-ends-the-newer.md) | A paused older receiver threw out the newer one | fixed |
| [FM13](FM13-false-gap.md) | A gap came for messages that were consumed | fixed |
| [FM14](FM14-large-message-starves.md) | A message of 1 MiB starved behind smaller files | fixed |
| [FM15](FM15-listen-ignores-sigterm.md) | `qmesh listen` with a full output ignored SIGTERM | fixed |
| [FM16](FM16-restored-message-overtakes.md) | After a start in 1970, a restored "open" was delivered after "close" | fixed |
| [FM17](FM17-clock-steps-and-expiry.md) | A step of one clock put off an expiry, ended a message early, or stranded one | fixed |

## Disks and the daemon

| | What happened | State |
| --- | --- | --- |
| [FD1](FD1-backup-copied-over-a-running-host.md) | A backup copied over a running host lost what was queued afterwards | fixed |
| [FD2](FD2-passing-read-error-discards-the-store.md) | One second of read errors threw a sound store away | fixed |
| [FD3](FD3-earlier-release-deletes-messages.md) | Version 2 deleted acknowledged messages from an upgraded folder | fixed |
| [FD4](FD4-dead-disk-deadlocks-the-host.md) | A dead disk, or an emptied store.db, deadlocked the host | fixed |
| [FD5](FD5-bad-sector-bars-the-store.md) | One bad sector barred the store for good | fixed |
| [EN1](EN1-leaf-with-the-census-loses-all-messages.md) | The leaf with the census took all waiting messages with it | fixed |
| [EN2](EN2-lost-epoch-of-version-5.md) | A file of version 5 lost its messages with the page of its epoch | fixed |
| [FD6](FD6-deleted-log-at-a-clean-stop.md) | A deleted log was not written again at a clean stop | fixed |
| [FD7](FD7-dead-disk-exits-with-3.md) | A dead disk ended the host with the status that systemd never restarts | fixed |
| [FD8](FD8-rotation-on-a-bad-disk.md) | A rotation ended a host whose disk was read-only or full | fixed |
| [FD9](FD9-bad-manifest-file-cuts-links.md) | A bad manifest file cut the host off, or kept a neighbour out | fixed |
| [FD10](FD10-deletions-spend-the-reserve.md) | Ordinary deletions spent the reserve that pruning needs | fixed |
| [FD11](FD11-hung-disk-stops-relaying.md) | With a hung disk, a read or a start stopped relaying | fixed |
| [FD12](FD12-second-address.md) | A host that got a second address did not listen there | fixed |
| [FD13](FD13-damage-notice-never-clears.md) | The notice of a damaged row never cleared | fixed |

## Packages, playbooks, alerts and `plan`

| | What happened | State |
| --- | --- | --- |
| [FO1](FO1-playbooks-restart-all-hosts.md) | The playbooks restarted all hosts at once, and exited 0 | fixed |
| [FO2](FO2-second-run-stops-another-host.md) | A failed upgrade that was run again stopped another host | fixed |
| [FO3](FO3-plan-says-decides.md) | Plan said "decides" where voting would stop | fixed |
| [FO4](FO4-playbooks-succeed-with-nothing-done.md) | The playbooks exited 0 with their work undone | fixed |
| [FO5](FO5-pages-missing-or-repeated.md) | Two causes did not page, and one paged three times | fixed |
| [FO6](FO6-unit-hinders-the-host.md) | Under the unit, link-local addresses never connected, and a mended disk stayed read-only | fixed |

## The console and `status`

| | What happened | State |
| --- | --- | --- |
| [FV1](FV1-silent-agent-took-part.md) | A silent agent was said to have taken part | fixed |
| [FV2](FV2-idle-authority-called-stopped.md) | An idle, healthy authority was called stopped | fixed |
| [FV3](FV3-cut-off-host-says-stopped.md) | A host that heard nobody said that voting had stopped | fixed |
| [FV4](FV4-able-to-vote-with-no-link.md) | A host with no link was able to vote | fixed |
| [FV5](FV5-outages-listed-in-part.md) | Outages were listed in part, or not at all | fixed |
| [FV6](FV6-dead-confined-host-still-carries.md) | A dead confined host was said to carry traffic | fixed |
| [FV7](FV7-open-panel-goes-stale.md) | The panel of a host that was ok did not refresh | fixed |
| [FV8](FV8-small-faults-of-the-console.md) | Five small faults of the console | fixed |

## Known before: lost data and wrong answers

| | What happened | State |
| --- | --- | --- |
| [KW1](KW1-state-without-stamp.md) | A state folder that was restored without its stamp repeated an order | fixed |
| [KW2](KW2-snapshot-repeats.md) | Orders ran again after a snapshot was restored or the state was lost | fixed |
| [KW3](KW3-merged-records.md) | Merged records and a lost host gave wrong marks | fixed |
| [KW4](KW4-order-missed-in-wide-runs.md) | An actuator missed an order in 6 of 10 wide outside runs | limit |
| [KW5](KW5-unwritten-message-given-up.md) | A message with 12 h to live ended `undeliverable` within 4 s | fixed |
| [KW6](KW6-clocks-at-a-restart.md) | Wrong clocks at a restart made a message late, or ended it early | partly fixed |
| [MV1](MV1-repeat-from-before-a-move-overtakes.md) | A message that was repeated before its sender moved away and back came after later ones | fixed |
| [KW7](KW7-restart-undoes-confirms.md) | A restart of the receiver's host made consumed messages `undeliverable` | fixed |
| [KW8](KW8-queued-on-a-lost-disk.md) | A message that was only `queued` is lost with its disk, with no gap | limit |
| [KW9](KW9-only-voter-fails-a-saved-slot.md) | An only voter that was restored from a backup failed a slot that it had saved | fixed |
| [KW10](KW10-stop-before-a-far-tally.md) | A voter that had lost its disk signed a stop before a slot that it had endorsed | fixed |
| [KW11](KW11-forged-round-in-a-wait.md) | A host that could not know that a handover had ended called a forged round saved | fixed |
| [KW12](KW12-recovery-without-a-dead-voter.md) | Recovery did without a replaced voter, and failed a saved slot | fixed |
| [KW13](KW13-override-voids-tallies.md) | A forced handover voided tallies, or gave a slot two | limit |
| [KW14](KW14-two-archivers-suffice.md) | Hosts delete once two archivers hold a round, however many are named | fixed |
| [KW15](KW15-sample-of-twelve.md) | A starting voter calls itself caught up on a sample | fixed |
| [KW16](KW16-full-cursor-passes-unsettled-slots.md) | A full cursor took a quorum's plain answers, and could silently miss a saved round | fixed |
| [KW17](KW17-losses-that-passed-unseen.md) | Two kinds of loss in the store passed unseen | fixed |
| [KW18](KW18-archive-signs-unlisted-files.md) | `archive` signed files that no index listed, and an archive that was cut back still verified | fixed |
| [KW19](KW19-what-the-status-cannot-know.md) | The status hid suspects, and passed claims on as facts | fixed |

## Known before: containment

| | What happened | State |
| --- | --- | --- |
| [KS1](KS1-thief-of-a-retired-key.md) | The thief of a retired key shut out its honest successor | fixed |
| [KS2](KS2-rotated-cheat-votes.md) | A proved cheat voted again under a rotated key | limit |
| [KS3](KS3-quarantined-host-counted.md) | A rogue opener could count a quarantined host for 10 s | fixed |
| [KS4](KS4-restored-key-file.md) | Restoring a copy of the key file revived a credential that was replaced | limit |
| [KS5](KS5-connecting-without-pause.md) | A process that connected without pause kept the operator out | fixed |
| [KS6](KS6-seat-keys-in-variable-time.md) | Seat keys signed in variable time | fixed |
| [KS7](KS7-false-shares.md) | A false share convicts nobody | limit |
| [KS7](KS7-forks-that-are-never-proved.md) | Some forks that have ended were never proved | limit |
| [KS8](KS8-false-signatures.md) | A false signature on a round was charged to nobody | fixed |
| [KS8](KS8-shares-of-a-relay.md) | A neighbour could claim 16 shares of a link, and any number of an overloaded host's bytes | partly fixed |

## Known before: crashes, hangs and lasting stops

| | What happened | State |
| --- | --- | --- |
| [KH1](KH1-rotation-while-a-handover-waits.md) | A host that was rotated during a waiting handover neither opened nor voted | fixed |
| [RS1](RS1-restart-in-a-handover-beside-a-dead-voter.md) | With one of four voters dead, a restart during a handover stops all rounds | limit |
| [KH2](KH2-voter-that-missed-the-manifest.md) | A voter that was down when the manifest came never voted in the waiting term again | open |
| [KH3](KH3-clocks-ahead-hold-up-a-handover.md) | A round under clocks that were hours ahead keeps its term from ending | open |
| [KH4](KH4-open-slot-stops-pruning.md) | A slot that stays overdue stops archiving and pruning | limit |
| [KH5](KH5-renounced-slots.md) | After a blackout a slot was neither saved nor failed | limit |
| [KH6](KH6-liar-withholds-its-stop.md) | A liar that withholds its stop halts an authority while a voter has a far slot | open |
| [KH7](KH7-large-voter-never-recovers.md) | Pruning stalled although every voter was shown the archive | fixed |
| [KH8](KH8-loop-of-pages.md) | A loop among the store's pages could end the process at every start | fixed |
| [KH9](KH9-collapse-with-too-little-cpu.md) | With too little CPU the mesh collapses | partly fixed |
| [OV1](OV1-retry-goes-to-the-back.md) | The oldest of several decisions was saved last | fixed |
| [OV2](OV2-refusal-waits-for-the-slot.md) | A proposer that named a slot was refused only when that slot ended | fixed |
| [KH10](KH10-slow-refill-and-reads.md) | An archiver refilled slowly, and reads took over 5 s after a machine failed | partly fixed |
| [KH11](KH11-seen-once-and-never-traced.md) | Three failures that were each seen once | open |

## Known before: rounds and messages that come late or never

| | What happened | State |
| --- | --- | --- |
| [KL1](KL1-slow-steps.md) | Where a step takes over 0.3 s, owed rounds are late | partly fixed |
| [KL2](KL2-messages-refused-with-room.md) | Messages are refused, or expire, although a path has room | partly fixed |
| [KL3](KL3-slow-past-droppers.md) | A flow needs over 5 s to get past droppers that pass floods | partly fixed |
| [KL4](KL4-two-honest-openers.md) | Two honest hosts open one slot when a partition heals just as it begins | open |
| [KL5](KL5-missed-rounds-at-full-size.md) | Owed rounds are missed under attack at 800 hosts | open |
| [KL6](KL6-record-comes-late.md) | A relay that dropped only records made voters learn a tally late | limit |
| [KL7](KL7-plan-accepts-too-little.md) | `plan` accepted a network that missed a round | fixed |

## Checks that hid bugs

| | What happened | State |
| --- | --- | --- |
| [KT1](KT1-wide-runs-out-of-ci.md) | The wide outside runs had been taken out of CI | fixed |
| [KT2](KT2-failing-runs-ran-nowhere.md) | Failing seeds and unsolved scenarios ran nowhere | fixed |
| [KT3](KT3-excuses-of-the-simulator.md) | The simulator excuses what the brief does not | fixed |
| [KT4](KT4-excuses-of-the-lab.md) | The lab excused what the brief does not | fixed |
| [KT5](KT5-excuses-of-the-outside-check.md) | The outside check excused what the brief does not | fixed |
| [KT6](KT6-tests-that-were-dropped.md) | Tests of overload were deleted, and two tests were changed to avoid a real sequence | fixed |
| [KT7](KT7-tests-that-fail-by-chance.md) | Tests failed now and then | fixed |
| [KT8](KT8-contradictions.md) | The manual contradicted itself in 15 places, and three changes had no review | fixed |
| [ZS17](ZS17-ci-starves-tests-on-the-real-clock.md) | CI starved tests on the real clock | fixed |

## Found while the others were being fixed

| | What happened | State |
| --- | --- | --- |
| [KL8](KL8-given-up-early-under-overload.md) | Overloaded hosts gave a few messages up before their expiry | fixed |
| [KT9](KT9-start-makes-a-suspect.md) | Hosts that started a second apart called a healthy relay suspect | fixed |
| [NA1](NA1-restore-of-what-was-never-shed.md) | A proposal restored a breaker that no order had opened | fixed |
| [NA2](NA2-retained-lockout.md) | A lockout that came with the retain flag was ignored | fixed |
| [NA3](NA3-partial-restore.md) | An operator's partial restore freed the rest for gateways | fixed |
| [NA4](NA4-unset-register.md) | A register that read 0xFFFF swallowed orders | fixed |
| [NA5](NA5-abandoned-proposal.md) | A proposal opened after its caller had left, during a pause of its host | fixed |
| [NA6](NA6-bad-motion-breaks-a-shared-conn.md) | One bad motion broke the calls of every agent on a `Conn` | fixed |
| [NA7](NA7-falling-amount.md) | An amount below otherwise won with one vote | fixed |
| [NA8](NA8-slow-disk-and-lockout.md) | A close was sent 3 s after its lockout was set | fixed |
| [NA9](NA9-barred-restore-hides-loss.md) | A barred restore hid the loss of a shed | fixed |
| [NA10](NA10-any-proposer-is-an-operator.md) | Any proposer can pass for an operator | fixed |
| [NA11](NA11-dead-health-unit.md) | A dead health display stopped a restore | fixed |
| [NA12](NA12-lower-bound-never-restored.md) | What a lower bound had shed was never restored | fixed |
| [NA13](NA13-another-agents-cursor.md) | Another agent's cursor confirmed messages that nobody had | fixed |
| [NA14](NA14-python-example.md) | The Python example obeyed an overtaken order | fixed |
| [NC1](NC1-failed-round-frees-its-retry.md) | A failed round freed the id of its own retry | fixed |
| [NC2](NC2-quick-rounds-evict-a-slow-one.md) | An opener's quick rounds made voters forget its slow one | fixed |
| [NC3](NC3-pause-cuts-votes-short.md) | One pause of an opener made its later close votes inconclusive | fixed |
| [NC4](NC4-older-motion-is-never-shown.md) | A polling agent was never shown a motion that reached its host after a newer one | fixed |
| [NC5](NC5-long-period-keeps-a-slot-overdue.md) | With a long period, a slot stayed overdue until the period ended | fixed |
| [NC6](NC6-standby-refuses-a-running-id.md) | A standby refused the id of a round that was still open | fixed |
| [ND1](ND1-comparisons-crowd-out-messages.md) | Comparisons of history crowded out messages, and kept returning voters out | fixed |
| [ND2](ND2-slow-clock-ends-an-interrupted-order.md) | Under a slow clock, an interrupted order lapses early | fixed |
| [NG1](NG1-dead-meter-swallows-the-next-shed.md) | With a dead meter, the next sag's shed is never sent | fixed |
| [NG2](NG2-close-named-like-a-shed-is-repeated.md) | A close that is named like a shed is repeated after a restore of the state | fixed |
| [NG3](NG3-missed-restore-is-forgotten.md) | A smaller shed clears the alarm of a missed restore | fixed |
| [NG4](NG4-partial-restore-ends-the-watch.md) | A partial restore stops the read-back of feeders that are still shed | fixed |
| [NG5](NG5-upgrade-merges-two-events.md) | After an upgrade in the middle of a sag, the deeper shed is never proposed | fixed |
| [NG6](NG6-standby-never-sends-a-first-shed.md) | A standby that takes over never sends a coil's first shed | fixed |
| [NG7](NG7-shed-named-like-a-close-is-held.md) | A shed that is named like a close is held back after a restart | fixed |
| [NG8](NG8-old-missed-amount-pages-later-events.md) | An old missed amount pages falsely in a later event | fixed |
| [NH1](NH1-publish-retires-the-last-archivers.md) | `publish` let both archivers go once an authority's voters were gone | fixed |
| [NH2](NH2-only-voter-waits-for-absent-hosts.md) | A new authority of one voter saves nothing while a standby or an archiver is absent | fixed |
| [NH3](NH3-upgraded-heirs-wait-for-old-voters.md) | After an upgrade, a new disk waits for former voters that were switched off | fixed |
| [NM1](NM1-live-session-leaves-the-cursor.md) | A receiver was told to forget a session that was in use | fixed |
| [NO1](NO1-override-passes-behind-32-rounds.md) | An old voter installed a forced handover over a tally that it held | fixed |
| [NO2](NO2-first-archive-on-a-voter.md) | The first `archive` on a voter left out what only the archivers held | fixed |
| [NO3](NO3-decisions-passes-over-rounds.md) | Three more ways in which `decisions` exited 0 with rounds missing | fixed |
| [NO4](NO4-archive-during-a-draft-cannot-be-judged.md) | One `archive` run while a draft waited made the whole archive "cannot judge" | fixed |
| [NO5](NO5-archive-in-another-networks-folder.md) | `archive` went on in another network's folder | fixed |
| [NO6](NO6-draft-passes-a-lost-manifest.md) | With a file lost from the office, `draft` began a second branch and undid a revocation | fixed |
| [NO7](NO7-restored-folder-with-newest-key.md) | A host restored from before its rotation halted as if revoked | fixed |
| [NO8](NO8-lone-difference-calls-true-files-forged.md) | `verify` called true files forged when the trusted manifest was a lone difference | fixed |
| [NO9](NO9-inventory-misread.md) | `draft` took three inventories with another meaning, and said nothing | fixed |
| [NR1](NR1-message-lost-with-a-retired-host.md) | A queued message is lost with no gap when its sender moves and its host is retired | fixed |
| [NR2](NR2-follower-misses-an-open-slot.md) | A new follower never gets the outcome of a round that was overdue | fixed |
| [NR3](NR3-archive-on-the-opener-stops.md) | `archive` on a round's opener never goes past a slot that cannot close | fixed |
| [PA1](PA1-queued-term-takes-over-and-cannot-vote.md) | A working term handed over to a queued one whose voters gave no votes | fixed |
| [PA2](PA2-order-loses-force-in-a-queue.md) | An order lost its force when a queued term began and another still waited | limit |
| [PA3](PA3-steady-follower-misses-a-pruned-failure.md) | A follower that never stopped polling missed a pruned failure, with no `data_loss` | fixed |
| [PA4](PA4-pruned-tally-reads-archived.md) | A pruned tally read `archived`, though an archiver had said that it held it | fixed |
| [PB1](PB1-new-host-spreads-a-refused-manifest.md) | A new host spread a manifest that every running host had refused | fixed |
| [PB2](PB2-archive-stops-at-a-middle-term.md) | After old voters were retired, `archive` stopped for good at an empty slot of a later term | fixed |
| [PB3](PB3-rollback-forgets.md) | Rolling an upgrade back forgets the tallies that were saved since | limit |
| [PB4](PB4-former-archivers-are-retired-too-soon.md) | `publish` retired former archivers that held the only copies | fixed |
| [PB5](PB5-returning-authority-spoils-its-archive.md) | The first tallies of an authority that came back could not be judged later | fixed |
| [PB6](PB6-large-first-manifest-bars-listing.md) | A full-size network that version 1 set up could not list its archive | fixed |
| [PB7](PB7-new-archiver-copies-for-good.md) | A voter that was named an archiver while it copied said "still copying history" for good | fixed |
| [PC1](PC1-cut-off-gateway-sends-an-old-close.md) | A gateway that was cut off closed a breaker 12 s after a newer "open" was saved | fixed |
| [PC2](PC2-interrupted-order-never-comes-back.md) | An interrupted shed never came back, though a quorum saved rounds | fixed |
| [PC3](PC3-python-example-drops-an-order.md) | The Python example dropped an order that was saved while a handover waited | fixed |
| [PC4](PC4-order-outlives-a-lowered-cap.md) | A gateway closed a breaker on an order that a lowered cap had expired | fixed |
| [PC5](PC5-lockout-dated-behind.md) | A lockout that was dated behind was ignored | fixed |
| [PC6](PC6-device-that-passes-properties-on.md) | An MQTT device that passed a command's properties on was never heard | fixed |
| [PC7](PC7-propose-denies-an-order.md) | `qmesh propose` and `Decide` denied an order that was then carried out | fixed |
| [PC8](PC8-long-outage-hides-an-operators-shed.md) | After a long outage, a gateway closed what an operator had shed | fixed |
| [PC9](PC9-caught-up-comes-first.md) | `CaughtUp` was called before the orders found at a start | fixed |
| [PC10](PC10-brief-lockout-unseen.md) | A lockout that was set and cleared while a close waited was not seen | fixed |
| [PC11](PC11-python-example-after-a-fast-clock.md) | After one round under fast clocks, the Python example ignored true orders | fixed |
| [PC12](PC12-stall-after-the-marks.md) | After a slow sync or a pause, the actuator handed over an overtaken order with no mark | fixed |
| [PD1](PD1-rotated-key-deleted-too-soon.md) | A rotated key was deleted while its term still needed it | fixed |
| [PD2](PD2-half-a-note-stops-the-start.md) | Replacing a credential on a full disk stopped the next start | fixed |
| [PD3](PD3-left-branch-takes-a-revocation-along.md) | Leaving a branch undid its revocations without a word | fixed |
| [PD4](PD4-waiting-handover-pages-nobody.md) | Without a gateway, a handover that waited paged nobody | fixed |
| [PE1](PE1-message-lost-in-two-retirements.md) | An acknowledged message was lost with no gap when two running hosts were retired in turn | fixed |
| [PE3](PE3-left-branch-frees-a-cheat.md) | Leaving a branch freed a cheat that had been proved on it | fixed |
| [PE4](PE4-replace-ends-before-the-copy.md) | `credential --replace` ended before any neighbour had the copy | fixed |
| [PE5](PE5-sender-moved-back-sends-an-old-message.md) | A sender that was moved back sent an old message after a later one | fixed |
| [PF1](PF1-restart-with-a-voter-down-bars-restores.md) | With one voter down, another's restart held every restore back | fixed |
| [PF2](PF2-waiting-handover-holds-restores.md) | While a handover waited, gateways held every restore back | fixed |
| [PF3](PF3-close-sent-three-times.md) | A close was sent three times onto a fault | fixed |
| [PF4](PF4-short-restart-repeats-a-pulse.md) | A short restart repeated a pulse within one event | fixed |
| [PF5](PF5-order-with-no-row-pages.md) | An order with no row at a gateway left a false page | fixed |
| [PF6](PF6-standby-of-an-old-writer.md) | An upgraded standby repeated the pulse of a writer of version 3 | fixed |
| [PF7](PF7-fast-relays-stop-a-shed.md) | Two relays with fast clocks made a gateway drop every shed | partly fixed |
| [PH1](PH1-archive-ends-before-a-retired-authoritys-last-round.md) | The archive of a retired authority ended before its last rounds, and exited with 0 | fixed |
| [PS2](PS2-tally-that-only-its-opener-holds.md) | A saved tally stayed overdue at every voter, though its opener held it | fixed |
| [PS3](PS3-message-sent-again-gets-a-gap.md) | A message that is sent again after a lost disk gets a gap, though it could be delivered | partly fixed |
| [PS4](PS4-queue-of-manifests-delays-rounds.md) | After restarts, a queue of manifests keeps rounds away for over 6 s | partly fixed |
| [QA1](QA1-pruned-ids-are-lost-in-a-move.md) | New voters forgot what was pruned after their manifest was drafted | fixed |
| [QA2](QA2-restored-only-voter-saves-an-id-again.md) | A restored only voter voted without its standby | fixed |
| [QA3](QA3-lost-tally-reads-unused.md) | A slot whose tally its only voter had lost was marked `unused` | fixed |
| [QA4](QA4-pruned-tally-reads-archived-without-a-quorum.md) | While a handover waited, a pruned tally read `archived` though the archivers were up | fixed |
| [QA5](QA5-forced-handover-skips-a-term.md) | A forced handover skipped the term that it replaced | fixed |
| [QA6](QA6-new-disk-passes-for-intact.md) | A new disk called itself intact without asking anybody | fixed |
| [QA7](QA7-moved-authority-passes-for-new.md) | After a move, an authority whose rounds were all pruned passed for new | fixed |
| [QA8](QA8-new-voters-skip-the-oldest-terms.md) | New voters skipped the oldest terms, and the last copies were retired | fixed |
| [QA9](QA9-former-archivers-forget-pruned-ids.md) | Former archivers that became voters saved a pruned id again | fixed |
| [QA10](QA10-only-voter-ignores-pruned-ids.md) | An only voter with a new disk ignored the pruned ids that its standby remembered | fixed |
| [QA11](QA11-handover-never-finds-the-old-voters.md) | A handover never happened, with both quorums up | fixed |
| [QB1](QB1-restore-closes-twice.md) | One restore closed a breaker twice | fixed |
| [QB2](QB2-proposed-close-repeated.md) | A close that gateways propose was sent onto a fault every 5 s | fixed |
| [QB3](QB3-flaky-meter-swallows-a-sag.md) | A meter that dropped a poll now and then swallowed the next sag | fixed |
| [QB4](QB4-close-repeated-after-a-failure.md) | A close that was answered with "device failure" was repeated until it expired | fixed |
| [QB5](QB5-receiver-moves-from-a-dead-senders-message.md) | An acknowledged message was lost with no gap when its receiver moved while its sender's host was dead | fixed |
| [QB6](QB6-second-restore-never-proposed.md) | Of two questions that restore, the second was never proposed | fixed |
| [QB7](QB7-lowered-amount-sent-three-times.md) | An order that lowers an amount was sent three times onto a fault | fixed |
| [QB8](QB8-cleared-lockout-frees-a-late-restore.md) | Clearing a lockout let a late restore close the breaker | fixed |
| [QB9](QB9-standby-pages-for-a-sent-order.md) | A standby paged for every order to an output with no read-back | fixed |
| [QB10](QB10-new-state-restores-an-operators-shed.md) | A gateway with a new state folder restored an operator's shed | fixed |
| [QB11](QB11-recipe-for-exactly-once.md) | The Go library's recipe for "exactly once" lost a message | limit |
| [QB12](QB12-partial-restore-frees-the-rest.md) | After an operator restored part of an amount, gateways restored the rest | fixed |
| [QB13](QB13-standby-lowers-an-amount.md) | A standby that was down for one order lowered an operator's amount | fixed |
| [QB14](QB14-example-authority-denies-an-order.md) | The example authority failed on an order that was obeyed | fixed |
| [QC1](QC1-deploy-wakes-old-voters.md) | `deploy.yml` started the stopped old voters of a forced handover | fixed |
| [QC2](QC2-left-branch-frees-a-rotated-cheat.md) | Leaving a branch freed a proved cheat whose key the kept one had rotated | fixed |
| [QC3](QC3-archive-spoilt-by-a-left-branch.md) | `archive` spoilt a folder that it had written on a left branch | fixed |
| [QC4](QC4-left-branch-forgets-holders.md) | A left branch took queued messages and pruned rounds along | fixed |
| [QC5](QC5-deploy-fails-to-replace-a-machine.md) | `deploy.yml` did not start a new machine when the same manifest retired another | fixed |
| [QC6](QC6-deploy-passes-an-office-that-is-behind.md) | `deploy.yml` exited with 0 for an office that lacked the newest manifest | fixed |
| [QC7](QC7-left-branch-forgets-tallies.md) | The way back from two branches lost saved tallies | limit |
| [QC8](QC8-deploy-starts-a-stolen-host.md) | `deploy.yml` started the stolen host that it was about to revoke | fixed |
| [QC9](QC9-archive-ends-a-retired-authority-early.md) | `archive` on a host that never voted ended a retired authority early | fixed |
| [QC10](QC10-ditto-marks-drop-rows.md) | Ditto marks in a CSV file dropped every second row | fixed |
| [QD2](QD2-slow-host-blames-other-clocks.md) | A host with a slow clock called a good order not in force, and blamed the other clocks | fixed |
| [QE1](QE1-restart-behind-a-slow-link-is-a-twin.md) | A restart behind a slow link raised a twin alarm | fixed |
| [QE2](QE2-rotated-culprit-is-counted-in-a-wait.md) | Voters endorsed tallies that counted a quarantined host whose key had been rotated | fixed |
| [QE3](QE3-lost-data-frees-a-confined-culprit.md) | A host behind a confined culprit forgot the quarantine with its `data/` | limit |
| [QE4](QE4-readmission-with-the-guilty-key.md) | `--readmit` succeeded with no new key, for a host that had ever been rotated | fixed |
| [QE5](QE5-slow-clock-winds-a-cursor-back.md) | A clock that was behind for a moment wound a follower's cursor back | fixed |
| [QE6](QE6-full-disk-keeps-the-store-shut.md) | After a failed read on a full disk, a host never opened its store again | fixed |
| [QE7](QE7-tickets-followed-the-clock.md) | After a restart with a dead clock, an older receiver threw out the newer one | limit |
| [QE8](QE8-low-disk-makes-a-suspect.md) | An honest host whose disk was low stayed suspect | fixed |
| [QF1](QF1-restored-only-voter-hands-over-again.md) | A restored only voter handed over to itself again, and saved an id twice | fixed |
| [QF2](QF2-forced-voters-restart-and-never-vote.md) | The voters of a forced term never voted if they restarted before they had the ids | fixed |
| [QF4](QF4-undone-move-stops-the-archive.md) | After a move was undone and its hosts retired, `archive` stopped for good | fixed |
| [QF5](QF5-restored-only-voter-trusts-old-traces.md) | A restored only voter trusted neighbours with old traces, and saved an id again | fixed |
| [QG1](QG1-rotation-passes-for-a-revocation.md) | Leaving a branch trusted a revoked host again, if the kept one had rotated its key | fixed |
| [QG2](QG2-agent-added-on-both-branches.md) | A queued message vanished if both branches had added its sender, on different hosts | fixed |
| [QG3](QG3-lagging-voter-ends-an-archive-early.md) | `archive` on a voter that had been down ended a retired authority early | fixed |
| [QG4](QG4-new-archivers-of-a-left-branch.md) | Pruned tallies were lost if the left branch's archivers were new hosts | fixed |
| [QG5](QG5-deploy-starts-a-stolen-host-after-a-refusal.md) | `deploy.yml` still started a stolen host, if a manifest before its revocation was refused | fixed |
| [QG6](QG6-uneven-ditto-marks.md) | Ditto marks still dropped a row, if rows left out their last cells | fixed |
| [QG7](QG7-enrol-overwrites-a-proof.md) | `enrol.yml` let a culprit overwrite the office's proof against it | fixed |
| [QG8](QG8-deploy-wakes-after-a-refusal.md) | `deploy.yml` still started the old voters of a forced handover, if one running host refused it | fixed |
| [QG9](QG9-tally-names-another-proposer.md) | After a branch was left, a saved tally named another proposer | fixed |
| [QH1](QH1-reserve-feeder-is-never-closed-again.md) | After an operator had opened a reserve feeder, gateways never closed it again | fixed |
| [QH2](QH2-closing-row-holds-a-shed-back.md) | One row that closes held a whole shed back | fixed |
| [QH3](QH3-upgrade-bars-an-agents-own-restore.md) | After the upgrade an agent could not restore its own shed | fixed |
| [QH4](QH4-upgrade-revives-an-operators-shed.md) | The upgrade revived an operator's shed that had been restored | fixed |
| [GW1](GW1-unreadable-amount-is-lowered.md) | After a lost state, a proposal lowers an amount that cannot be read | fixed |
| [GW3](GW3-late-reading-earns-a-permit.md) | A crew's opening earned a permit, if the gateway had been blind since its trip | fixed |
| [GW4](GW4-damaged-state-stops-all-trips.md) | A gateway with a damaged state file never started again, and missed every shed | fixed |
| [GW5](GW5-old-state-revives-a-permit.md) | A state of some seconds ago brought back a permit that a crew's switching had ended | fixed |
| [GW6](GW6-restart-ignores-the-counter.md) | A permit outlasts a brief restart, though the operations counter has moved | fixed |
| [GW7](GW7-pause-just-before-an-operate.md) | A gateway that is frozen just before an operate still sends it | limit |
| [GW8](GW8-close-just-before-a-shed.md) | A breaker that is closed just before a shed is not tripped | fixed |
| [DP1](DP1-step-crosses-a-restore.md) | A step of a replaced order was saved after the restore | fixed |
| [DP2](DP2-commands-that-say-too-little.md) | Commands that say too little, or raise a false alarm | fixed |
| [DP3](DP3-large-order-asks-all-voters.md) | A slow step at hundreds of substations opened the wrong feeders | fixed |
| [GW2](GW2-false-pages.md) | Three false pages of a gateway | fixed |
| [QH5](QH5-new-gateway-holds-its-first-amount-back.md) | A new gateway holds an amount back because of an operator's order of any age | fixed |
| [QH6](QH6-retired-operators-restore-is-forgotten.md) | A new state forgets the restore of an operator who has since been retired | fixed |
| [QH7](QH7-restore-comes-back-after-an-unread-lockout.md) | A restore that had expired with its lockout unreadable was proposed again | fixed |
| [QL1](QL1-raised-cap-revives-a-tally.md) | A cap that was lowered and raised again revived expired tallies | fixed |
| [QL2](QL2-open-slots-pass-for-copying.md) | A host with overdue slots said again and again that it was copying history | fixed |
| [QL3](QL3-held-order-expires-unlogged.md) | A close that expired while it was held back was not logged as unfinished | fixed |
| [QM1](QM1-raised-life-lost-with-a-disk.md) | A queued message becomes a gap after fast clocks and a lost disk | fixed |
| [QS1](QS1-fast-clock-ends-a-watch.md) | A clock that was ahead for a moment ended an output's alarm for good | fixed |
| [QZ1](QZ1-former-archivers-are-not-read.md) | A pruned tally read `archived` until new archivers had copied it | fixed |
| [QZ2](QZ2-only-voter-loses-its-terms-start.md) | An only voter of a later term never voted again after it lost its disk | fixed |
| [RA1](RA1-older-export-hides-a-lowered-cap.md) | `verify --allows` took an order that a lowered cap had ended, if the file lacked that manifest | fixed |
| [RA2](RA2-follower-misses-late-failures.md) | A follower on a host that is no voter missed failures in slots that had read empty | limit |
| [RA3](RA3-restored-voter-hides-a-passed-term.md) | A restored voter and one that had missed a move hid a term, and `publish` retired its only copies | fixed |
| [RA4](RA4-gap-forgets-earlier-rounds.md) | After a `data_loss`, a follower could miss earlier tallies in silence | fixed |
| [RA5](RA5-follower-on-a-joining-host.md) | While a handover waited, a follower on a joining host got none of its orders in time | fixed |
| [RA7](RA7-former-voter-shows-a-frozen-authority.md) | After a move, a former voter said that voting had stopped | fixed |
| [RB0](RB0-repeated-shed-is-not-sent.md) | A shed that was repeated while the gateway was down was logged as confirmed, and never sent | fixed |
| [RB1](RB1-gateways-undo-an-operators-open.md) | Gateways closed a feeder that an operator had shed, if they had ever proposed to close it | fixed |
| [RB2](RB2-first-stage-that-closes-is-barred.md) | After an operator's 60, the gateways' 30 was set aside for good, and no longer proposed | fixed |
| [RB3](RB3-reserve-is-barred-again.md) | Gateways still never closed a reserve feeder again in four ordinary cases | fixed |
| [RB4](RB4-transfer-closes-an-operators-shed.md) | A proposal with one row that sheds closed a breaker that an operator had tripped | fixed |
| [RB5](RB5-stop-marks-the-next-order-as-begun.md) | A clean stop left the next order in line marked as begun | fixed |
| [RB6](RB6-joining-gateway-misses-orders.md) | While a handover waited, a gateway on a joining host missed sheds, with no alarm | fixed |
| [RC1](RC1-harmless-manifest-spreads-a-refused-one.md) | A harmless manifest that was installed by hand spread a refused one before it | fixed |
| [RC2](RC2-lagging-host-refuses-what-the-mesh-runs-on.md) | A restored host refused for ever a manifest that the whole mesh ran on | fixed |
| [RC3](RC3-retired-authority-stops-the-whole-archive.md) | With one archiver down, a retired authority made `archive` give up on all the others | fixed |
| [RC4](RC4-site-behind-new-relays-stays-cut-off.md) | A site behind two new relays stayed cut off for good | fixed |
| [RC5](RC5-deploy-cannot-replace-a-dead-relay.md) | `deploy.yml` could never replace a dead relay, if Ansible reached the site behind it | fixed |
| [RC6](RC6-review-misses-a-returning-authority.md) | The review did not say that an authority which comes back cannot hand over | fixed |
| [RC7](RC7-old-voters-refuse-an-override.md) | Old voters refused a forced handover for good, and each slot got two tallies | fixed |
| [RC8](RC8-manifest-gets-no-file-after-a-full-disk.md) | A manifest that met a full disk got no file, and `qmesh log` called the sound log damaged | fixed |
| [RC9](RC9-rotation-on-a-hung-disk-stops-relaying.md) | A rotation on a hung disk stops the host's relaying for about 15 s | fixed |
| [RC10](RC10-left-behind-host-hands-a-manifest-on.md) | A host that was left behind handed a refused manifest to the last holders | fixed |
| [RC11](RC11-revocation-carries-a-refused-retirement.md) | Any revocation in a refused manifest let a new host spread it | fixed |
| [RC12](RC12-readmitted-voters-hide-lost-rounds.md) | Once lost voters were readmitted, `decisions` exited with 0 without their rounds again | fixed |
| [RG1](RG1-new-order-taken-for-over.md) | An order that came during a look at the calm was taken for over | fixed |
| [RG2](RG2-register-beyond-every-step.md) | A register that read 9999 swallowed a proposal's amount | fixed |
| [RG3](RG3-lockout-in-an-untrusted-message.md) | A lockout that only a retained or wrongly dated message had set was forgotten once it was cleared | fixed |
| [RG4](RG4-readings-that-waited-count-as-fresh.md) | Undated MQTT readings that had waited in a paused gateway counted as fresh | fixed |
| [RG5](RG5-moved-agent-cannot-restore.md) | An agent that votes could not restore its own shed after a move to another host | fixed |
| [RG6](RG6-long-pulse-passes-for-a-coil.md) | A trip pulse that outlasts `confirm_within` is sent again at each proposal | fixed |
| [RG7](RG7-new-state-skips-a-restore-in-silence.md) | A gateway with a new state skipped the gateways' restore, with no alarm | fixed |
| [RH1](RH1-two-new-disks-wait-for-a-dead-voter.md) | With two new disks and a dead voter, the other three of four did not vote | fixed |
| [RH2](RH2-lists-pass-over-overridden-voters.md) | `decisions` and `archive` exited with 0 without the rounds of overridden voters | limit |
| [RH3](RH3-cut-off-voter-never-learns-a-pruned-id.md) | A voter that was cut off through a round and its pruning never learned its id | fixed |
| [RL1](RL1-revoked-host-is-counted-in-a-wait.md) | Voters endorsed a tally that counted a revoked host | fixed |
| [RM1](RM1-copy-hides-a-later-life.md) | A restored "open" followed "close", if a copy of "close" waited behind it | fixed |
| [YM1](YM1-turn-given-twice.md) | A cursor could name an earlier life than that of its last message | limit |
| [RM2](RM2-raised-life-in-a-backup.md) | A backup from a start among fast clocks overtook later messages | fixed |
| [RW1](RW1-order-expires-while-it-is-logged.md) | An actuator could hand over an order that had just expired | fixed |
| [RW2](RW2-new-follower-on-a-host-that-is-cut-off.md) | A follower that began while its host was cut off missed a round that was then overdue | fixed |
| [SA1](SA1-refused-manifest-holds-up-a-revocation.md) | A manifest that `publish` refused held up a later revocation, and nothing named the way out | partly fixed |
| [SA2](SA2-host-with-a-manifest-by-hand-is-stranded.md) | A host that got a manifest by hand stays unlinked, if the check needs that very host | fixed |
| [SB1](SB1-second-row-frees-a-close.md) | Gateways closed an operator's shed by its close coil, if the trip coil had a second row | fixed |
| [SB2](SB2-repeat-is-confirmed-unsent.md) | A repeated order was still confirmed with no command, in three more cases | fixed |
| [SB3](SB3-pruned-shed-is-closed.md) | An operator's shed in a pruned round was still closed in three ways | fixed |
| [SB4](SB4-standby-drops-a-hung-writers-shed.md) | A standby never sent a shed with no read-back that its hung writer had not sent | fixed |
| [SB5](SB5-next-sags-shed-is-confirmed-unsent.md) | A gateway that was down between two sags confirmed the second shed, and never sent it | fixed |
| [SB6](SB6-amount-closes-an-operators-shed.md) | On a question of amounts, a proposal closed an operator's shed by its close coil | fixed |
| [SC1](SC1-cut-off-host-moves-a-receiver.md) | A host that was cut off moved a receiver, and an acknowledged message vanished | fixed |
| [SC2](SC2-log-of-a-left-branch.md) | After `--leave-branch`, `qmesh log` called a sound log damaged | fixed |
| [SC3](SC3-id-of-a-left-term-is-saved-again.md) | An id that a left branch's term had saved was saved again | fixed |
| [SC4](SC4-old-library-joins-gaps.md) | Messages that version 3's library confirms after a restart of its host end `undeliverable` | limit |
| [SC5](SC5-gap-before-the-expiry.md) | Where answers take over 2 s, a gap comes up to 1.4 s before its message's expiry | limit |
| [SC6](SC6-forced-left-term-cannot-be-archived.md) | A side that had forced a handover on its own branch could not leave it by the manual | fixed |
| [SC7](SC7-left-id-is-forgotten-in-a-shared-slot.md) | A host that had left a branch forgot an id, if the kept branch had used the same slot | fixed |
| [SD1](SD1-proposed-close-is-never-sent.md) | No close that gateways proposed was sent until an operator had ordered on its question | fixed |
| [SD2](SD2-upgrade-after-pruning-bars-closes.md) | After the upgrade of a network that had pruned, gateways' closes were held back for good | fixed |
| [SD3](SD3-another-close-frees-a-shed.md) | An operator's close of a tie breaker let gateways close a feeder that the operator had tripped | fixed |
| [SD4](SD4-reserve-is-not-restored-after-pruning.md) | With a new state after pruning, a reserve feeder was never restored | fixed |
| [SD5](SD5-upgrade-after-pruning-bars-restores.md) | After the upgrade of a network that has pruned, gateways' restores are held back in some layouts | fixed |
| [SE1](SE1-evidence-lacks-boundaries-in-a-queue.md) | A confirmed tally's evidence lacked its boundaries while terms were queued | fixed |
| [SE2](SE2-saved-tally-reads-overdue-in-a-wait.md) | An old voter with a new disk read saved tallies as overdue | fixed |
| [TA1](TA1-acknowledged-within-one-host.md) | An `acknowledged` message between two agents of one host was lost with one disk | fixed |
| [TA2](TA2-receiver-moves-and-a-disk-is-lost.md) | After its receiver had moved, one lost disk took an `acknowledged` message with no gap | partly fixed |
| [TA3](TA3-repeat-after-a-damaged-outbox.md) | After damage to the outbox, a message that was sent again was called `undeliverable` at once | fixed |
| [TA4](TA4-damaged-inbox-makes-a-gap.md) | One wrong bit at the receiver made a gap of a message that its sender still held | fixed |
| [TA5](TA5-damaged-inbox-breaks-the-order.md) | One wrong bit at the receiver delivered "open" after "close" | fixed |
| [TA6](TA6-third-host-cannot-be-retired.md) | `publish` refused for good to retire a retired authority's third host | fixed |
| [TA7](TA7-retirement-stops-a-waiting-handover.md) | Retiring old voters while their handover waited stopped the authority for good | fixed |
| [TA8](TA8-retired-host-leaves-gaps.md) | Retiring a sender's host makes gaps of its acknowledged messages | fixed |
| [TA9](TA9-receiver-moves-and-a-backup-is-restored.md) | After its receiver had moved, a restore at the sender took an `acknowledged` message with no gap | fixed |
| [TA10](TA10-dropped-messages-forgotten.md) | A damaged inbox dropped sound messages, and a restart forgot their gap | fixed |
| [TA11](TA11-joined-mark-after-damage.md) | After damage to the outbox, confirmed messages between many gaps ended `undeliverable` | fixed |
| [TB1](TB1-repeat-is-confirmed-after-a-fault.md) | A repeated shed that was refused, lost or overtaken was confirmed, with no command and no alarm | fixed |
| [TB2](TB2-old-shed-stands-for-a-new-sag.md) | A proposer that learned of an expired shed at its start proposed nothing in the next sag | fixed |
| [TB3](TB3-deeper-sag-hides-the-calm.md) | A shed was confirmed and never sent if the second sag had two orders | fixed |
| [TB4](TB4-standby-lowers-an-amount.md) | A standby sent an old order that lowers an amount, as if it were a shed | fixed |
| [TC1](TC1-dead-old-electorate-votes-on.md) | While a handover waited, `status` passed over the loss of the old voters | fixed |
| [TC2](TC2-ids-of-a-left-authority-are-forgotten.md) | Hosts that left a branch forgot the ids of an authority that was founded on it | fixed |
| [TC3](TC3-readmitted-hosts-pass-for-holders.md) | `publish` retired the last holders of saved tallies, taking a new machine for the old one | fixed |
| [TC4](TC4-prune-after-an-override.md) | `prune` after a forced handover called tallies archived that no archive had | fixed |
| [TC5](TC5-archive-never-gets-its-first-rounds.md) | An archive never got the rounds from before its first file | fixed |
| [TC6](TC6-readmitted-host-loses-its-messages.md) | A running host that got a new machine lost its queued messages, with no gap | fixed |
| [TG1](TG1-new-state-pages-for-an-undone-order.md) | A gateway with a new state paged for an operator's close that a later shed had undone | fixed |
| [TM1](TM1-simulated-crash-takes-back-old-writes.md) | A crash took back writes that were minutes old, and a consumed message got a gap | limit |
| [TO1](TO1-rotation-by-hand-frees-a-culprit.md) | A rotation that one host had got by hand freed a proved cheat | fixed |
| [TO2](TO2-deploy-starts-a-stolen-host-of-another-branch.md) | `deploy.yml` started a revoked host that held another manifest of that number | fixed |
| [TR1](TR1-only-voter-leaves-a-ceded-slot-open.md) | A slot that was ceded to an only voter stayed overdue for good | fixed |
| [UA1](UA1-dropped-messages-leave-no-gap.md) | What a damaged inbox had dropped left no gap, if its sender's host was retired or its receiver moved | fixed |
| [UA2](UA2-damage-to-another-pair.md) | A wrong bit in one pair's row cost other pairs their acknowledged messages | fixed |
| [UA3](UA3-repeat-overtakes-a-gap.md) | After damage to the outbox, a repeat came ahead of the gap of an older session | fixed |
| [UA4](UA4-acknowledged-on-no-disk.md) | A message that no disk had was called `acknowledged` | fixed |
| [UA9](UA9-next-message-ends-the-wait.md) | After damage to the outbox, an agent's next message made gaps of its queued ones | fixed |
| [UA10](UA10-late-old-host-makes-a-false-gap.md) | A receiver's old host came back, and made a gap of a message that was consumed | partly fixed |
| [UB1](UB1-shed-pruned-within-the-cap.md) | Gateways closed a feeder that an operator had tripped, if that round was pruned while younger than the cap on validity | fixed |
| [UB2](UB2-reserve-close-is-confirmed-unsent.md) | Gateways' second close of a reserve feeder was confirmed with no command, after one "device busy" | fixed |
| [UB3](UB3-standby-confirms-a-refused-shed.md) | A standby confirmed a repeated shed that the device had refused, and sent nothing after the takeover | fixed |
| [UB4](UB4-standby-lowers-the-second-time.md) | A standby lowered an amount after a newer order, if the lower one was given twice | fixed |
| [UB6](UB6-standby-repeats-a-pulse-of-a-deeper-sag.md) | A standby paged for the pulse of a sag that deepened, and could repeat it | fixed |
| [UB7](UB7-standby-holds-back-for-an-unsent-amount.md) | A standby held back a shed because of an amount that nobody had sent | fixed |
| [UB8](UB8-frozen-meter-repeats-a-pulse.md) | A writer whose meter is frozen at a healthy value repeats the first stage's pulse when a sag deepens | fixed |
| [UC1](UC1-new-machine-passes-for-a-rotation.md) | A new machine that was enrolled without `--readmit` passed for a rotation | fixed |
| [UC3](UC3-archive-calls-unread-slots-stranded.md) | An archive that reached back called saved slots stranded, and pruned empty ones for good | fixed |
| [UC5](UC5-status-counts-new-machines-as-old-voters.md) | `status` counted new machines as the old voters, and exited with 0 for an authority that had stopped | fixed |
| [UC6](UC6-new-neighbour-stops-an-only-voter.md) | A new neighbour stopped an only voter whose standby was dead | fixed |
| [UC7](UC7-lonely-neighbour-frees-a-culprit.md) | A neighbour that held the proof took a culprit's rotation while it was alone | fixed |
| [UG1](UG1-second-absence-needs-another-close.md) | After pruning, each long absence of a gateway cost one more close by an operator | fixed |
| [UH1](UH1-new-machines-replace-the-last-holders.md) | `publish` let new machines replace the last holders, or the voters of a waiting handover | fixed |
| [UH4](UH4-upgraded-voters-refuse-to-prune.md) | After the upgrade, one dead voter made all the others refuse `prune` | fixed |
| [UH5](UH5-lagging-archiver-vouches.md) | `publish` retired the only archiver with a retired authority's last tallies | fixed |
| [UH6](UH6-rotated-hosts-never-prune.md) | A retired authority is never pruned once its hosts have rotated their keys | fixed |
| [UH7](UH7-last-standby-is-retired.md) | `publish` retired the last holder of saved tallies, if it was a standby or the others had lost their disks | limit |
| [UM1](UM1-new-records-under-an-old-link-version.md) | Two builds with different records took each other's links | fixed |
| [UM2](UM2-simulated-restart-drops-a-proof.md) | A simulated restart within the process dropped a proof that a real one keeps | fixed |
| [UO1](UO1-ready-without-the-saved-ids.md) | A voter said that it was able to vote before it had the saved ids | fixed |
| [UO2](UO2-labs-revoke-only-retired.md) | The lab's `revoke` only retired a host | fixed |
| [VA1](VA1-full-disk-stops-sessions-in-use.md) | While the receiver's disk was full, new sessions were taken, and held up those in use | fixed |
| [VA2](VA2-repeat-acknowledged-over-a-gap.md) | A repeat was called `acknowledged`, though the receiver's host held a gap for it | fixed |
| [VB1](VB1-restarted-standby-forgets-a-lower-amount.md) | A restarted standby forgot that its writer had lowered an amount, and held back the next shed | fixed |
| [VB2](VB2-standby-misses-a-restore.md) | A standby that was down through a restore held back the next shed | fixed |
| [VB3](VB3-standby-starts-just-after-a-lower-amount.md) | A standby that started within 5 s of a lower amount kept the higher one, and held back the next shed | fixed |
| [VB4](VB4-takeover-pages-for-a-sent-shed.md) | After a takeover, a gateway paged for a command that its writer had sent | fixed |
| [VB5](VB5-restore-waits-after-a-hosts-restart.md) | With a voter down, a restore soon after a restart of the writer's host waits 7 s, and may expire | fixed |
| [VC1](VC1-gap-behind-pruned-rounds.md) | After `--from` had skipped pruned rounds, every run of `archive` failed | fixed |
| [VG1](VG1-standby-believes-a-refused-amount.md) | A standby took a refused amount for the output's value, and lowered the true one in a sag | fixed |
| [VS1](VS1-listing-is-judged-too-late.md) | The simulator blames a listing for a tally that was saved after it | fixed |
| [WA1](WA1-new-archivers-hold-up-a-retirement.md) | A retired authority's last hosts cannot be retired once both archivers have had new disks | fixed |
| [WA2](WA2-both-disks-take-a-message.md) | An `acknowledged` message is lost with no gap if both hosts lose their disks | partly fixed |
| [WR3](WR3-deposits-of-many-pairs-are-dropped.md) | Beyond 256 parts, deposits were dropped in silence | fixed |
| [WR4](WR4-deposit-is-lost-with-its-channel.md) | A deposit was sent once, and was lost with its channel | fixed |
| [WR6](WR6-old-host-keeps-a-finished-message.md) | A former host kept a finished message while another of its pair waited | partly fixed |
| [WX2](WX2-new-session-has-no-counterfoil.md) | A new session's message was acknowledged with no counterfoil | fixed |
| [WX3](WX3-failed-send-is-delivered-twice.md) | A send with no session failed, was kept, and came once for each try | fixed |
| [WX6](WX6-two-waits-for-one-silent-host.md) | The first message for a moved receiver waited twice for its silent old host | fixed |
| [ZP1](ZP1-paused-host-panics.md) | A host that was paused while it sent a request for history crashed | fixed |
| [ZP2](ZP2-listings-of-pruned-slots-never-complete.md) | Under stalls, a long listing of pruned slots stays incomplete | fixed |
| [ZM1](ZM1-message-passes-a-gap-unmarked.md) | After two restores, a message came ahead of a gap, with no mark | fixed |
| [ZR1](ZR1-doubt-outlasts-its-cause.md) | A voter that could not judge an id stayed out of its round, though it soon could | partly fixed |
| [ZR2](ZR2-second-driver-spoils-a-slot.md) | A second driver cost a new term its first round | fixed |
| [ZM2](ZM2-status-crosses-repeats.md) | After a restore, confirmed messages ended `undeliverable` | fixed |
| [ZM3](ZM3-guessed-deadline-of-zero.md) | A skip ended an acknowledged message | fixed |
| [ZM4](ZM4-old-wait-ends-a-new-one.md) | A repeated message became a gap, after damage and a lost disk | fixed |
| [ZM5](ZM5-gap-loses-its-mark.md) | A gap lost its `may_repeat` when it was handed over again | fixed |
| [ZM6](ZM6-power-cut-renews-the-wait-for-proofs.md) | A power cut made a host wait again for witnesses that it had heard | fixed |

## Found in version 5

| | What happened | State |
| --- | --- | --- |
| [AC1](AC1-waiting-restore-closes-in-a-sag.md) | A restore that had waited closed a feeder at 48.8 Hz | fixed |
| [AC2](AC2-lockout-during-a-cut-is-forgotten.md) | A lockout that was set and cleared during a cut was forgotten | fixed |
| [AC3](AC3-lockout-cleared-unseen.md) | A lockout that was cleared while its broker was down let a restore close | fixed |
| [AC4](AC4-repeated-restore-skips-the-stages.md) | A repeated restore skipped the pause between stages | fixed |
| [AC5](AC5-confirm-of-a-watch-only-plan-trips-for-real.md) | Confirming a drill's plan tripped a breaker | fixed |
| [AC6](AC6-retired-feeder-blocks-a-shed-in-a-sag.md) | A retired feeder blocked a shed in a sag | fixed |
| [AC7](AC7-backlog-from-the-broker-passes-for-fresh.md) | A backlog from the broker passed for fresh | fixed |
| [AC8](AC8-lost-state-recloses-a-reserve.md) | A gateway with a new state closed a reserve again | fixed |
| [AC9](AC9-restore-before-the-report.md) | A restore was never written if it came before the shed had been reported | fixed |
| [AC10](AC10-dead-gateways-report-outranks-its-standbys.md) | A dead gateway's report outranked its standby's | fixed |
| [AC11](AC11-order-trips-a-feeder-that-a-hold-keeps-open.md) | An order tripped a feeder that an operator's hold would keep open | fixed |
| [AC12](AC12-lowered-limit-stops-the-order-unsaid.md) | A lowered limit stopped the order, unsaid | fixed |
| [AC13](AC13-replaced-order-with-other-groups-exits-0.md) | `shed` exited 0 though an order for other groups had replaced its own | fixed |
| [AC14](AC14-lost-dispatch-folder-says-0-mw-off.md) | A host that had lost its folder `dispatch` said that 0 MW were off | fixed |
| [AC15](AC15-standby-trip-strands-a-feeder.md) | A second gateway's trip stranded a feeder | fixed |
| [AC16](AC16-old-alarm-makes-a-sound-trip-a-failure.md) | An older shed's alarm made a sound trip a failure | fixed |
| [K1](K1-opening-just-after-a-trip.md) | A crew's opening just after a trip earns a permit | limit |
| [K4](K4-old-answer-passes-for-fresh.md) | An RTU's old answer passed for fresh, and hid a lockout | fixed |
| [K5](K5-two-closers-on-two-machines.md) | Two gateways on two machines both close a breaker | fixed |
| [K8](K8-closes-with-no-permit.md) | A reserve is closed whoever opened it | limit |
| [K45](K45-report-judges-one-host.md) | A report judged one host alone | fixed |
| [XD1](XD1-meter-ahead-of-the-contact-doubles-the-shed.md) | A meter that showed a trip before the contact doubled the shed | fixed |
| [XD2](XD2-short-cut-of-the-leader-closes-all-that-it-shed.md) | A short cut of the leader closed all that it had shed | fixed |
| [XD3](XD3-short-cut-of-the-leader-replaces-sound-feeders.md) | A short cut of the leader replaced sound feeders | fixed |
| [XD4](XD4-takeover-closes-feeders-outside-the-groups.md) | A takeover closed feeders outside the order's groups | fixed |
| [XD5](XD5-takeover-sheds-beyond-the-orderers-limit.md) | A takeover shed beyond the limit of the order's dispatcher | fixed |
| [XD6](XD6-order-after-a-restart-trips-a-locked-out-feeder.md) | An order just after a restart tripped a locked-out feeder | fixed |
| [XD7](XD7-screens-say-watch-only-while-feeders-are-off.md) | Screens said WATCH ONLY while feeders were off | fixed |
| [XD8](XD8-renewal-closes-in-a-sag.md) | A renewal closed a feeder in a sag | fixed |
| [XD9](XD9-plan-says-keep-off-and-the-order-closes-it.md) | An order closed what its plan kept off | fixed |
| [XD10](XD10-restore-leaves-feeders-off-and-says-all-is-well.md) | A restore left feeders off, and said that all was well | fixed |
| [XD11](XD11-stages-pile-up-behind-a-host-that-is-down.md) | Stages piled up behind a host that was down | fixed |
| [XD12](XD12-asking-for-approval-stops-the-rotation.md) | Asking for an approval stopped the rotation | fixed |
| [XD13](XD13-restarted-gateway-makes-the-standby-shed-twice.md) | Restarted gateways made a standby shed twice | fixed |
| [XD14](XD14-feeder-off-longest-is-tripped-again-at-once.md) | The feeder that had been off longest was tripped again at once | fixed |
| [XD15](XD15-approved-order-passes-the-askers-limit.md) | An approved order passed the asker's limit | fixed |
| [XD16](XD16-approver-turns-a-small-ask-into-its-whole-limit.md) | An approver could turn a small ask into its whole limit | fixed |
| [XD17](XD17-ask-is-approved-after-its-five-minutes.md) | An ask could be approved after its five minutes | fixed |
| [XD18](XD18-dispatcher-closes-outside-its-groups.md) | A dispatcher closed by hand outside its groups | fixed |
| [XD19](XD19-feeder-that-no-step-will-close-is-closed.md) | A feeder that "no step will close" was closed | fixed |
| [XD20](XD20-feeder-made-exempt-stays-off-unsaid.md) | A feeder that was made exempt stayed off, unsaid | fixed |
| [XD21](XD21-rotation-trips-feeders-that-relieve-nobody.md) | A rotation tripped feeders that relieved nobody | fixed |
| [XD22](XD22-pretended-trip-is-shown-as-a-true-one.md) | A pretended trip was shown as a true one | fixed |
| [XD23](XD23-sag-stops-making-up-for-a-stuck-breaker.md) | A sag stopped the order from making up for a stuck breaker | fixed |
| [XD24](XD24-standby-within-its-limit-does-not-take-over.md) | A standby with longer turns did not take over | fixed |
| [XD25](XD25-close-by-hand-that-fails-exits-0.md) | A close by hand that failed exited with 0 | fixed |
| [XD26](XD26-feeder-that-scada-opened-counts-as-shed.md) | A feeder that SCADA had opened counted as shed | fixed |
| [XD27](XD27-outages-join-two-turns-into-one.md) | The list of outages joined two turns into one | fixed |
| [XD28](XD28-outstation-gives-made-up-megawatts-as-good.md) | The outstation gave made-up megawatts as good | fixed |
| [XD29](XD29-order-at-the-limit-sticks-on-its-largest-feeder.md) | An order at its limit stuck on its largest feeder | fixed |
| [XD30](XD30-rotation-closes-first-though-the-plan-does-not-say-so.md) | A rotation closed first, though the plan did not say so | fixed |
| [XD31](XD31-feeder-closed-as-the-manual-says-is-tripped-again.md) | A feeder that was closed as the manual says was tripped again | fixed |
| [XE1](XE1-follower-loses-the-last-term-of-its-agent.md) | A follower loses the last term of its agent | fixed |
| [XE2](XE2-follower-skips-a-term-between-two-polls.md) | A follower skips a term between two polls | fixed |
| [XE3](XE3-dead-voter-reads-well-after-a-restart.md) | A dead voter read well after its neighbour's restart | fixed |
| [XE4](XE4-repeat-of-a-pruned-id-is-called-another-question.md) | Repeat of a pruned id is called another question | fixed |
| [XE5](XE5-abandoned-receive-ends-the-later-one.md) | Abandoned receive ends the later one | fixed |
| [XE6](XE6-stream-never-gets-its-backlog-beside-pollers.md) | A stream never gets its backlog beside pollers | fixed |
| [XE7](XE7-stream-on-an-archiver-skips-tallies.md) | A stream on an archiver skips tallies | fixed |
| [XE8](XE8-poll-gets-no-backlog-beside-a-stream.md) | A poll gets no backlog beside a stream | fixed |
| [XE9](XE9-earlier-message-arrives-after-a-later-one.md) | Earlier message arrives after a later one | fixed |
| [XE10](XE10-host-that-misses-a-rotation-never-returns.md) | Host that misses a rotation never returns | fixed |
| [XG1](XG1-fast-proposer-recloses-a-reserve.md) | One fast clock closed a reserve onto a fault 11 times | fixed |
| [XG2](XG2-blind-proposer-recloses-a-reserve.md) | A proposer that had lost its meter had a reserve closed again | fixed |
| [XG3](XG3-shed-by-hand-recloses-a-reserve.md) | A shed by hand let gateways close a reserve again | fixed |
| [XG4](XG4-takeover-recloses-a-reserve.md) | A second gateway closed a reserve again after a takeover | fixed |
| [XG5](XG5-older-order-lowers-a-level.md) | An older order by hand lowered a level after a newer shed | fixed |
| [XG6](XG6-stale-read-back-lowers-a-level.md) | A read-back from before a write let a proposal lower a level | fixed |
| [XG7](XG7-close-by-hand-wins-in-a-sag.md) | A close by hand won at 48.8 Hz | fixed |
| [XG8](XG8-any-agent-closes-a-reserve.md) | An id that began with auto/ let any agent close a reserve | fixed |
| [XG9](XG9-older-close-follows-a-restore.md) | Two orders that had waited together each sent a close | fixed |
| [XG10](XG10-standby-keeps-a-spent-permit.md) | A standby kept its permit over its closer's close by hand | fixed |
| [XG11](XG11-restore-follows-a-locked-out-close.md) | Gateways restored a feeder whose close by hand a lockout had barred | fixed |
| [XG12](XG12-cleared-lockout-closes-a-reserve.md) | A reserve closed in the same sag after its lockout was cleared | fixed |
| [XG13](XG13-permit-outlasts-silence.md) | A permit outlasted 25 s of silence | fixed |
| [XG14](XG14-counter-misses-a-crew.md) | A counter of openings missed a crew just after the trip | fixed |
| [XG15](XG15-edited-unit-keeps-a-permit.md) | A permit outlasted an edit of its contact's device | fixed |
| [XG16](XG16-second-pulse-closes.md) | A second shed's pulse closed a breaker in the sag | fixed |
| [XG17](XG17-downward-level-is-never-written.md) | A level that sheds downwards was never written | fixed |
| [XG18](XG18-neighbours-shed-silences-a-proposer.md) | A neighbouring authority's shed silenced a proposer | fixed |
| [XG19](XG19-inconclusive-shed-leaves-a-level.md) | A tally of "at least 30" left a level at 0 | fixed |
| [XG20](XG20-shed-during-own-close.md) | A shed that came during the gateway's own close was not tripped | fixed |
| [XG21](XG21-shed-just-after-a-levels-restore.md) | A shed just after a restore left a level at 0 | fixed |
| [XG22](XG22-reserve-waits-in-a-second-sag.md) | A reserve closed 28 s late in a second sag | fixed |
| [XG23](XG23-each-trip-holds-the-line.md) | 32 trips took 13 s beside a frozen host | fixed |
| [XG24](XG24-staged-restore-stops.md) | A staged restore stopped after a dip | fixed |
| [XG25](XG25-shed-by-hand-strands-feeders.md) | A smaller shed by hand left the gateways' feeders off | fixed |
| [XG26](XG26-new-state-never-restores.md) | A proposer with a new state never proposed the restore | fixed |
| [XG27](XG27-level-above-zero-is-never-restored.md) | A level that rests at 22 was never restored | fixed |
| [XG28](XG28-hot-oil-outvotes-a-close.md) | Hot oil outvoted a close by hand | fixed |
| [XG29](XG29-standbys-answer-hides-a-stuck-breaker.md) | A standby's answer hid a stuck breaker | fixed |
| [XG30](XG30-shed-by-hand-at-a-stuck-breaker-exits-0.md) | A shed by hand at a stuck breaker exited with 0 | fixed |
| [XG31](XG31-blind-spell-ends-a-mismatch-in-mid-sag.md) | A blind spell ended an alarm in the midst of a sag | fixed |
| [XG32](XG32-other-propose-threshold-ignores-a-shed-in-silence.md) | A gateway with another threshold ignored a shed | fixed |
| [XH1](XH1-id-is-saved-on-both-sides-of-a-handover.md) | Id is saved on both sides of a handover | fixed |
| [XH2](XH2-archiver-ends-its-refill-on-the-word-of-one-with-no-store.md) | An archiver ends its refill on the word of one with no store | fixed |
| [XH3](XH3-voters-drop-a-locked-id-at-a-mark-and-save-it-again.md) | Voters drop a locked id at a mark and save it again | fixed |
| [XH4](XH4-follower-silently-misses-pruned-tallies-once-its-agent-has-left.md) | A follower misses pruned tallies in silence once its agent has left | fixed |
| [XH5](XH5-cleared-retirement-before-the-new-term-begins-bars-undated-ids.md) | Cleared retirement before the new term begins bars undated ids | fixed |
| [XH6](XH6-disks-that-come-back-one-by-one-pass-for-lost-history.md) | Disks that come back one by one pass for lost history | fixed |
| [XH7](XH7-decisions-omits-the-tallies-of-a-waiting-move.md) | `decisions` omits the tallies of a waiting move | fixed |
| [XH8](XH8-repeat-of-a-pruned-id-is-called-another-question.md) | Repeat of a pruned id is called another question | fixed |
| [XH9](XH9-follower-gets-data-loss-for-empty-slots-after-a-partition.md) | A follower gets `data_loss` for empty slots after a partition | fixed |
| [XH10](XH10-short-overload-lasts-for-periods-of-the-slowest-authority.md) | Short overload lasts for periods of the slowest authority | fixed |
| [XM1](XM1-consumed-message-comes-again-after-a-clean-restart.md) | Consumed message comes again after a clean restart | fixed |
| [XM2](XM2-unanswered-proposal-opens-after-its-last-slot.md) | Unanswered proposal opens after its last slot | fixed |
| [XM3](XM3-acknowledged-message-expires-early-after-a-pause.md) | Acknowledged message expires early after a pause | fixed |
| [XM4](XM4-acknowledged-order-is-dropped-behind-expired-ones.md) | Acknowledged order is dropped behind expired ones | fixed |
| [XM5](XM5-acknowledged-messages-are-dropped-after-many-restarts.md) | Acknowledged messages are dropped after many restarts | fixed |
| [XM6](XM6-receive-returns-an-expired-command-unmarked.md) | Receive returns an expired command unmarked | fixed |
| [XM7](XM7-stalled-line-delivers-an-expired-command-unmarked.md) | Stalled line delivers an expired command unmarked | fixed |
| [XM8](XM8-restart-with-a-backlog-stops-an-agents-messages.md) | Restart with a backlog stops an agents messages | fixed |
| [XM9](XM9-stopping-host-ends-its-agents-calls.md) | Stopping host ends its agents calls | fixed |
| [XM10](XM10-host-refuses-the-cursor-that-it-gave.md) | Host refuses the cursor that it gave | fixed |
| [XM11](XM11-dead-authorities-stop-a-sound-ones-closes.md) | Dead authorities stop a sound ones closes | fixed |
| [XM12](XM12-actuator-resumes-an-amount-with-other-steps.md) | Actuator resumes an amount with other steps | fixed |
| [XM13](XM13-abandoned-receive-ends-its-successor.md) | Abandoned receive ends its successor | fixed |
| [XM14](XM14-undeliverable-message-is-never-erased.md) | Undeliverable message is never erased | fixed |
| [XM15](XM15-close-in-a-receipt-never-returns.md) | Close in a receipt never returns | fixed |
| [XM16](XM16-closed-conn-does-not-end-a-read.md) | Closed conn does not end a read | fixed |
| [XM17](XM17-vote-refuses-a-step-by-its-name.md) | Vote refuses a step by its name | fixed |
| [XO1](XO1-proof-filed-in-an-archive-blinds-verify.md) | A stray file hid an archive from `verify` | fixed |
| [XO2](XO2-spare-counts-dead-voters-behind-a-confined-host.md) | Dead voters behind a confined host counted | fixed |
| [XO3](XO3-proof-of-a-second-intrusion-vanishes-unseen.md) | One proof stood in for another | fixed |
| [XO4](XO4-report-forgets-dependants-while-a-draft-waits.md) | A report took a draft to be in force | fixed |
| [XO5](XO5-report-omits-hosts-behind-a-second-culprit.md) | A report counted on a way through another culprit | fixed |
| [XO6](XO6-emptied-archive-passes-for-a-quiet-time.md) | An emptied archive passed for a quiet time | fixed |
| [XO7](XO7-readmission-keeps-the-stolen-key-and-credentials.md) | A readmission kept a stolen key | fixed |
| [XO8](XO8-refused-proposal-leaves-no-event.md) | A refused proposal left no event | fixed |
| [XO9](XO9-one-proof-is-reported-as-two.md) | One proof was reported as two | fixed |
| [XO10](XO10-review-does-not-name-the-hospital.md) | The review did not name a feeder that lost its exemption | fixed |
| [XO11](XO11-review-calls-wider-rights-no-risk.md) | The review missed a wider right | fixed |
| [XO12](XO12-one-round-hides-a-dead-proposer-for-good.md) | Two rounds hid a dead proposer | fixed |
| [XO13](XO13-second-twin-alarm-erases-the-first.md) | A twin alarm erased that of an earlier key | fixed |
| [XO14](XO14-twin-after-a-blackout-never-pages.md) | A twin from before the first sample never paged | fixed |
| [XO15](XO15-manifest-event-names-an-operator-who-did-not-sign.md) | An event named an operator who did not sign | fixed |
| [XO16](XO16-why-refuses-an-id-that-ends-in-digits.md) | `why` refused an id that ends in digits | fixed |
| [XQ1](XQ1-searches-silence-an-opener.md) | Searches silence an opener | fixed |
| [XQ2](XQ2-one-member-cuts-honest-links.md) | One member cuts honest links | fixed |
| [XQ3](XQ3-one-voter-keeps-a-slot-open.md) | One voter keeps a slot open | fixed |
| [XQ4](XQ4-one-fast-clock-and-a-liar-stop-voting.md) | One fast clock and a liar stop voting | fixed |
| [XQ5](XQ5-fifty-members-fill-a-hosts-memory.md) | Fifty members fill a hosts memory | fixed |
| [XQ6](XQ6-culprit-is-counted-long-after-its-proof.md) | Culprit is counted long after its proof | fixed |
| [XQ7](XQ7-parcels-stall-a-junction.md) | Parcels stall a junction | fixed |
| [XQ8](XQ8-replaced-key-excuses-a-forger.md) | Replaced key excuses a forger | fixed |
| [XQ9](XQ9-changed-votes-leave-no-proof.md) | Changed votes leave no proof | fixed |
| [EA1](EA1-liar-stalls-its-audit.md) | A lying host stalled its audit for good | fixed |
| [XS1](XS1-reading-history-on-a-slow-disk-stops-relaying.md) | Reading history on a slow disk stops relaying | partly fixed |
| [XS2](XS2-disk-filled-by-messages-never-votes-again.md) | Disk filled by messages never votes again | fixed |
| [XS3](XS3-hung-disk-fills-the-memory.md) | Hung disk fills the memory | fixed |
| [XS4](XS4-renewed-certificate-is-never-used.md) | Renewed certificate is never used | fixed |
| [XS5](XS5-read-only-disk-leaves-no-status.md) | Read only disk leaves no status | fixed |
| [EA2](EA2-reflection-streams-have-no-bound.md) | Streams of reflection counted against no share | fixed |
| [EA3](EA3-closed-connections-end-a-greeting.md) | Connections that had closed ended a neighbour's greeting | fixed |
| [XU1](XU1-converted-file-closes-a-crews-breaker.md) | A converted file closed a crew's breaker | fixed |
| [XU2](XU2-mended-release-cannot-be-installed.md) | Mended release cannot be installed | fixed |
| [XU3](XU3-passing-fault-strands-a-host-on-the-old-release.md) | Passing fault strands a host on the old release | fixed |
| [XU4](XU4-check-passes-a-file-whose-generator-is-held-back.md) | `check` passed a file whose generator was held back | fixed |
| [XU5](XU5-converted-set-point-runs-the-wrong-way.md) | A converted set point ran the wrong way | fixed |
| [XU6](XU6-signed-way-back-is-undone.md) | Signed way back is undone | fixed |
| [XU7](XU7-recovered-host-takes-the-fleet-back.md) | Recovered host takes the fleet back | fixed |
| [XU8](XU8-returning-host-runs-the-next-release-hours-early.md) | Returning host runs the next release hours early | fixed |
| [XU9](XU9-host-behind-a-confined-one-never-switches.md) | Host behind a confined one never switches | fixed |
| [XU10](XU10-second-try-skips-the-checks-of-publish.md) | Second try skips the checks of publish | fixed |
| [XU11](XU11-switch-beside-dead-voters-stops-undated-ids.md) | Switch beside dead voters stops undated ids | fixed |
| [XU12](XU12-playbook-reports-a-build-that-does-not-run.md) | Playbook reports a build that does not run | fixed |
| [XU13](XU13-changelogs-steps-start-version-4-again.md) | Changelogs steps start version 4 again | fixed |
| [XU14](XU14-staged-package-kills-the-old-gateway-every-30-s.md) | Staged package kills the old gateway every 30 s | fixed |
| [XU15](XU15-backup-lacks-the-hosts-settings.md) | Backup lacks the hosts settings | fixed |
| [XU16](XU16-restart-playbook-succeeds-with-every-host-down.md) | Restart playbook succeeds with every host down | fixed |
| [XU17](XU17-upgrade-on-a-full-disk-stops-relaying.md) | Upgrade on a full disk stops relaying | fixed |
| [XU18](XU18-pruned-id-is-called-another-question.md) | Pruned id is called another question | fixed |
| [XU19](XU19-recovered-desk-invents-an-outage.md) | A recovered desk invented an outage | fixed |
| [XU20](XU20-backup-from-before-a-renumbering-never-connects.md) | Backup from before a renumbering never connects | fixed |
| [XV2](XV2-frozen-agents-look-well.md) | Frozen agents look well while no round is held | limit |
| [XV6](XV6-outage-reads-as-ended.md) | A lasting outage read as ended | fixed |
| [XV7](XV7-spare-beside-no-agents.md) | A host was to spare with no agent left | fixed |
| [XV9](XV9-banner-covers-the-megawatts.md) | The warning covered the last known MW | fixed |
| [XV10](XV10-practice-host-does-not-rejoin.md) | A host of the practice grid did not rejoin | fixed |
| [XV11](XV11-cells-are-cut-off.md) | "19 min" and "no quorum" were cut off | fixed |
| [ZF1](ZF1-thousands-point-sheds-the-whole-grid.md) | 5.000 kW was read as 5 kW | fixed |
| [ZF2](ZF2-merged-heading-is-dropped-in-silence.md) | A column with no heading was dropped | fixed |
| [ZF3](ZF3-decimal-comma-sheds-the-hospital.md) | A decimal comma slid an exemption into the notes | fixed |
| [ZF4](ZF4-double-point-with-dnp3-values-never-trips.md) | A double point with DNP3's own values never tripped | fixed |
| [ZF5](ZF5-coil-00002-trips-the-next-breaker.md) | Coil 00002 tripped the next breaker | fixed |
| [ZF6](ZF6-copied-row-opens-another-substations-hospital.md) | A copied row switched another substation's breaker | fixed |
| [ZF7](ZF7-meter-headed-kw-is-read-as-mw.md) | The unit in a meter's heading was ignored | fixed |
| [ZF8](ZF8-misnamed-pilot-file-switches-for-real.md) | A gateway's misnamed file was passed over | fixed |
| [ZF9](ZF9-restore-with-another-name-closes-nothing.md) | A restore with another name got no rows | fixed |
| [ZF10](ZF10-two-numbers-in-a-cell-become-one.md) | Two numbers in a cell were joined | fixed |
| [ZF11](ZF11-feeder-named-with-a-hash-vanishes.md) | A feeder was taken for a comment | fixed |
| [ZF12](ZF12-address-is-garbled-and-signed.md) | A garbled address was signed | fixed |
| [ZF13](ZF13-negative-meter-scale-is-called-no-number.md) | A negative scale was called no number | fixed |
| [ZF14](ZF14-operate-follows-a-lockout.md) | An operate left after the lockout had been read | fixed |
| [ZF15](ZF15-forced-lockout.md) | Clearing a forced lockout closed a breaker | fixed |
| [ZF16](ZF16-contact-in-travel.md) | A contact that travelled kept its permit | fixed |
| [ZF17](ZF17-busy-rtu-sheds-more-than-the-order.md) | A busy RTU made an order shed too much | fixed |
| [ZF18](ZF18-close-by-hand-of-a-misspelt-breaker-succeeds.md) | A close by hand of a misspelt breaker succeeded | fixed |
| [ZF19](ZF19-float-at-the-threshold.md) | A DNP3 float at the threshold shed load | fixed |
| [ZF20](ZF20-unknown-object-blinds.md) | One unknown object blinded the gateway | fixed |
| [ZF21](ZF21-whole-rtu-read-again.md) | A stuck flag or a damaged frame had the whole RTU read again | fixed |
| [ZF22](ZF22-publish-counts-a-binary-that-cannot-run.md) | Publish counts a binary that cannot run | fixed |
| [ZF23](ZF23-outstation-keeps-a-dead-feeders-mw.md) | The outstation kept a dead feeder's megawatts | fixed |
| [ZS1](ZS1-old-answer-passes-for-fresh.md) | An RTU's old answer passed for fresh, and hid a lockout | fixed |
| [ZS2](ZS2-operate-follows-a-lockout.md) | An operate left after the lockout had been read | fixed |
| [ZS3](ZS3-forced-lockout.md) | Clearing a forced lockout closed a breaker | fixed |
| [ZS4](ZS4-contact-in-travel.md) | A contact that travelled kept its permit | fixed |
| [ZS5](ZS5-restarted-rtu-counts-back.md) | A restarted RTU counted back to a permit | fixed |
| [ZS6](ZS6-outstation-drops-events.md) | The outstation dropped events at a retry | fixed |
| [ZS7](ZS7-dead-relay-delays-trips.md) | A dead outstation held up its neighbour's trips | fixed |
| [ZS8](ZS8-dead-unit-delays-trips.md) | A dead Modbus unit held up its neighbour's trips | fixed |
| [ZS9](ZS9-whole-rtu-read-again.md) | A stuck flag or a damaged frame had the whole RTU read again | fixed |
| [ZS10](ZS10-busy-rtu-loses-closes.md) | A close that a busy RTU refused spent its permit | fixed |
| [ZS11](ZS11-unknown-object-blinds.md) | One unknown object blinded the gateway | fixed |
| [ZS12](ZS12-slow-start-is-killed-by-the-watchdog.md) | Slow start is killed by the watchdog | fixed |
| [ZS13](ZS13-build-that-runs-out-of-memory-never-goes-back.md) | Build that runs out of memory never goes back | fixed |
| [ZS14](ZS14-arm-host-cannot-keep-a-large-store.md) | Arm host cannot keep a large store | fixed |
| [ZS15](ZS15-outstation-shows-feeder-mw-without-a-quorum.md) | The outstation showed feeders' megawatts with no quorum | fixed |
| [ZS16](ZS16-token-key-from-new-opensc-is-refused.md) | A token's key in DER was refused | fixed |
| [BC1](BC1-slow-upload-is-taken-for-abandoned.md) | Over TLS, a slow upload was taken for an abandoned one | fixed |
| [BC2](BC2-withheld-confirm-ends-later-messages.md) | With a hung disk, one withheld confirm made later messages undeliverable | fixed |
| [BC4](BC4-booted-host-refuses-the-operator.md) | A host that boots while it is cut off refuses every call | limit |
| [BC5](BC5-message-consumed-on-a-read-only-disk-comes-again.md) | A message that is consumed on a read-only disk comes again | fixed |
| [BG1](BG1-waiting-close-follows-a-trip.md) | A close that waited followed a trip by protection | fixed |
| [BG2](BG2-staged-restore-passes-in-a-sag.md) | A restore that is an amount passed in a sag | fixed |
| [BG3](BG3-meter-events-starve-a-close.md) | A meter's events withdrew every close | fixed |
| [BG4](BG4-dip-strands-a-restore.md) | A dip of 0.3 s left a feeder off | partly fixed |
| [BG5](BG5-gap-forgets-a-calm.md) | A gap in the meter erased a whole calm | fixed |
| [BG6](BG6-close-of-a-closed-breaker-stays-armed.md) | A close of a closed breaker answered its next trip | fixed |
| [BG7](BG7-stuck-contact-pumps-a-toggle.md) | A stuck contact had a coil pulsed again and again | fixed |
| [BG8](BG8-other-restore-passes-in-a-sag.md) | Another question's restore passed in a sag | fixed |
| [BG9](BG9-close-goes-by-an-old-position.md) | A close went by a position that was 20 s old | fixed |
| [BG10](BG10-reports-out-of-step-never-close.md) | A contact and a lockout were never fresh together | fixed |
| [BG11](BG11-poll-splits-a-bounce.md) | A poll in the midst of a bounce ended the permit | fixed |
| [BO1](BO1-repeated-header-with-another-unit.md) | A repeated header with another unit was dropped | fixed |
| [BO2](BO2-decimal-comma-beside-a-column-of-numbers.md) | `1,8` still shed the hospital | fixed |
| [BO3](BO3-stretched-file-hides-a-lost-run.md) | A file that claimed more slots hid a deleted run | fixed |
| [BO4](BO4-archive-without-covers-passes-for-exports.md) | An archive without `covers` passed for loose exports | fixed |
| [BO5](BO5-verify-passes-over-subfolders.md) | `verify` passed over subfolders | fixed |
| [BO6](BO6-restore-overtakes-the-contacts.md) | A restore that overtook the contacts left feeders off, unseen | limit |
| [BO7](BO7-why-drops-leading-zeros.md) | `why` and `export` of `feeder/007` gave the round of `feeder/7` | fixed |
| [BO8](BO8-thousands-point-in-a-time.md) | `1.800` seconds were read as 1.8 | fixed |
| [BO9](BO9-why-forgets-a-withdrawn-round.md) | `why` knew nothing of a round that the status called failed | fixed |
| [BR1](BR1-hung-disk-ends-relaying-and-status.md) | A hung disk ends a host's relaying and its status | fixed |
| [BR2](BR2-voters-without-stores-deny-their-history.md) | Voters without their stores deny their history | fixed |
| [BR3](BR3-host-without-its-store-clears-its-own-retirement.md) | A host without its store clears its own retirement | fixed |
| [BR4](BR4-follower-loses-what-read-only-archivers-hold.md) | A follower gives up what archivers without their stores hold | fixed |
| [BR5](BR5-first-archive-on-a-read-only-archiver-lacks-tallies.md) | A first archive on an archiver that lacks its history exits with 0 | fixed |
| [BR6](BR6-follower-silently-skips-tallies-of-read-only-voters.md) | A follower skips the tallies of voters without their stores | fixed |
| [BR7](BR7-read-only-neighbour-revives-a-replaced-credential.md) | A neighbour without its store revives a replaced credential | fixed |
| [BS1](BS1-dead-sensor-blocks-restores.md) | A dead sensor at the voters blocks every restore | fixed |
| [BS2](BS2-restart-of-an-rtu-bars-a-reserve.md) | An RTU's restart barred its reserve for a sag | fixed |
| [BS3](BS3-lost-pulse-stops-later-sheds.md) | One lost pulse stops the later sheds of a toggling coil | fixed |
| [BS4](BS4-takeover-pulses-again.md) | A takeover pulsed a toggling coil again | fixed |
| [DP1b](DP1b-replaced-order-trips-once-more.md) | A step tripped while a new order's round was still open | fixed |
| [DP1a](DP1a-unknown-slot-holds-up-a-rotation.md) | A slot with no known outcome holds up a rotation | limit |
| [DP4](DP4-blank-desk-skips-a-pause.md) | A desk that had lost its memory skipped a pause between stages | fixed |
| [DP5](DP5-blank-desk-hides-what-the-table-forbids.md) | A desk that had lost its memory hid feeders after a change of the table | fixed |
| [DP6](DP6-drawn-shifts-that-still-fail.md) | 16 of 10,000 drawn shifts shed too much, or showed too little | fixed |
| [K2](K2-large-order-does-not-settle.md) | A very large order did not settle | open |
| [K3](K3-two-clocks-ahead-lose-an-order.md) | Two clocks that are ahead from the start lose an order | fixed |
| [K6](K6-gateway-with-no-meter-sees-no-sag.md) | A gateway with no frequency meter sees no sag | fixed |
| [K7](K7-returning-mesh-fights-scada.md) | A returning mesh replaced each feeder that SCADA had closed | fixed |
| [K9](K9-blocked-closes-pass-the-limit.md) | A thief whose dropped feeders stay open passes the limit | fixed |
| [K10](K10-gateway-knows-manifests-only-from-its-host.md) | A gateway knows manifests only from its host | limit |
| [K11](K11-field-commands-are-not-authenticated.md) | Field commands are not authenticated | limit |
| [K12](K12-id-is-saved-twice-after-clocks-and-a-disk-go-back.md) | An id is saved twice after clocks and a disk go back | open |
| [K13](K13-second-lost-disk-counts-as-a-liar.md) | A second lost disk counts as a liar | open |
| [K14](K14-stolen-old-keys-forge-old-tallies.md) | Stolen old keys forge old tallies | limit |
| [K15](K15-stolen-archivers-have-history-deleted.md) | Stolen archivers had history deleted | fixed |
| [K16](K16-opener-leaves-ballots-out.md) | An opener leaves ballots out | open |
| [K17](K17-resumed-snapshot-is-quarantined.md) | A host that is resumed from a snapshot is quarantined | limit |
| [K18](K18-colluding-junctions-forge-bundles.md) | Colluding junctions pass off forged bundles | fixed |
| [K20](K20-cheat-with-full-links-is-proved-late.md) | A cheat with full links is proved late | limit |
| [K21](K21-signing-code-has-had-no-audit.md) | The signing code has had no audit | limit |
| [K22](K22-restart-forgets-a-repeat.md) | A restart of the receiver's host forgot the repeat that put a message in order | fixed |
| [K23](K23-lost-message-was-never-traced.md) | A lost message was never traced | open |
| [K24](K24-receiver-with-no-cursor-gets-repeats.md) | A receiver with no cursor gets repeats | limit |
| [K25](K25-load-near-the-capacity-misses-rounds.md) | A load near the capacity misses rounds | open |
| [K26](K26-fast-openers-see-no-overload.md) | Fast openers see no overload | limit |
| [K27](K27-standbys-claim-costs-a-round.md) | A standby's claim costs a round | open |
| [K28](K28-wide-runs-miss-their-times.md) | The wide runs miss their times | open |
| [K29](K29-id-with-no-date-waits.md) | An id with no date waits | limit |
| [K29b](K29b-id-dated-before-a-handover-is-refused.md) | An id that is dated just before a handover is refused | open |
| [K30](K30-agents-were-silent-for-no-known-reason.md) | Agents were silent for no known reason | open |
| [K31](K31-catching-up-is-slow-on-busy-hosts.md) | Catching up is slow on busy hosts | open |
| [K32](K32-fast-clocks-use-up-slots.md) | Fast clocks use up slots | limit |
| [K33](K33-new-disk-in-a-handover-gives-no-votes.md) | A new disk in a handover gives no votes | limit |
| [K34](K34-outcome-comes-after-the-deadline.md) | An outcome comes after the deadline | limit |
| [K35](K35-one-relay-silences-the-hosts-behind-it.md) | One relay silences the hosts behind it | limit |
| [K36](K36-new-disk-waits-for-other-hosts.md) | A new disk waits for other hosts | limit |
| [K37](K37-one-host-sets-off-a-switch-early.md) | One host sets off a switch early | fixed |
| [K38](K38-outage-in-the-trial-sends-all-back.md) | An outage in the trial sends all hosts back | fixed |
| [K39](K39-proposal-in-the-instant-of-a-switch-waits.md) | A proposal in the instant of a switch waits | partly fixed |
| [K40](K40-failing-build-with-no-way-back.md) | A failing build with no way back | limit |
| [K41](K41-switch-is-not-measured-on-small-machines.md) | A switch is not measured on small machines | limit |
| [KH4c](KH4c-fourth-trip.md) | A round of 3f+1 voters takes a fourth trip | limit |
| [KL9](KL9-signed-floods-fill-the-processors.md) | Floods in signed frames fill processors that used to carry them | partly fixed |
| [LS7](LS7-two-archivers-are-fewer-than-the-faults.md) | A pruned tally had fewer copies than its electorate tolerates faults | fixed |
| [EO4](EO4-shares-are-not-copied-after-a-way-back.md) | Shares were not copied again after a way back | fixed |
| [XM18](XM18-unwritten-message-repeats-unmarked.md) | A message that left unwritten comes again with no mark | fixed |
| [XM19](XM19-late-repeat-reorders-an-acknowledged-message.md) | A late repeat took an acknowledged message behind a later one | fixed |
| [XM20](XM20-bulk-starves-other-receivers.md) | Bulk for one receiver kept a Go sender's other messages from its host | fixed |
| [XM21](XM21-full-share-ends-a-mail.md) | A share of connections that was used up ended a Mail for good | fixed |
| [XQ10](XQ10-colluders-silence-searches.md) | Colluders silence a busy host's searches | fixed |
| [XQ11](XQ11-wrong-share-would-convict-its-signer.md) | A build that signs wrongly would convict its own host | fixed |
| [XV1](XV1-megawatts-of-stopped-gateways.md) | The heading gave the MW of stopped gateways as known | fixed |
| [XV3](XV3-console-rounds-the-turn.md) | The console rounded the length of a turn | fixed |
| [XV4](XV4-substation-hides-the-order.md) | A substation's console gave no sign that it cannot see orders | fixed |
| [XV5](XV5-closing-counts-as-on.md) | A feeder counted as on before it had closed | fixed |
| [XV8](XV8-lapsed-order-rotates.md) | The console said that a lapsed order rotates | fixed |
| [XV12](XV12-feeders-off-are-out-of-sight.md) | The feeders that were off lay out of sight | fixed |
| [BT1](BT1-opener-passes-over-a-doubting-voter.md) | A close vote ended without a vote that was called counted | fixed |
| [CD1](CD1-slow-write-lowers-a-level.md) | A slow write lowered a level that a second gateway had raised | fixed |
| [CD2](CD2-plain-coil-confirms-anothers-shed.md) | A plain coil confirmed another agent's shed | fixed |
| [CD3](CD3-rotation-closes-after-an-unread-lockout.md) | A rotation closed a breaker whose lockout had gone unread | fixed |
| [CD4](CD4-command-given-up-before-its-reset.md) | An MQTT command was given up just before its connection was reset | fixed |
| [EG1](EG1-anothers-control-room-closes.md) | Another authority's control room closed a crew's breaker | fixed |
| [EG2](EG2-anothers-lost-quorum-stops-closes.md) | Another authority's lost quorum stopped restores and rotations | fixed |
| [EG6](EG6-unit-under-an-unknown-heading.md) | A Modbus unit under an unknown heading was dropped, and the hospital shed | fixed |
| [EG4](EG4-restore-lowers-a-locked-out-level.md) | Gateways' restore lowered a level that a lockout had barred | fixed |
| [EG5](EG5-lockout-with-no-time-is-forgotten.md) | An MQTT lockout with no usable time was forgotten | fixed |
| [EG7](EG7-close-by-name-passes-a-local-shed.md) | A hot transformer's breaker was closed by name | fixed |
| [EG8](EG8-restore-closes-under-a-standing-order.md) | Gateways' restore closed feeders that an order held off | fixed |
| [EG9](EG9-mqtt-level-loses-a-shed-or-a-restore.md) | An MQTT level lost a shed or a restore | partly fixed |
| [ER3](ER3-unconfirmed-stage-sheds-nothing.md) | An unconfirmed stage shed nothing where the sag was deepest | fixed |
| [ES1](ES1-rows-lockout-is-forgotten.md) | A restore closed after its row's lockout had gone unread | fixed |
| [ES2](ES2-old-stuck-trip-halves-an-order.md) | One old stuck trip halved a later order in a sag | fixed |
| [ES3](ES3-local-shed-with-no-restore-stays.md) | A local shed with no restore could never be closed by name | fixed |
| [ES4](ES4-anothers-local-shed-is-closed-by-name.md) | Another authority's local shed was closed by name | fixed |
| [ES5](ES5-crews-breaker-counts-as-shed.md) | A crew's open breaker was counted towards an order | fixed |
| [EG10](EG10-opening-crosses-its-withdrawal.md) | An order shed twice its amount when an opening crossed its withdrawal | fixed |
| [CG1](CG1-converter-takes-a-reserve-for-a-trip.md) | The converter took a reserve's close for a trip | fixed |
| [CG2](CG2-reserve-closes-though-its-count-has-moved.md) | A reserve was closed though its count had moved | fixed |
| [CG3](CG3-hint-lets-a-toggle-be-pulsed-again.md) | A hint let a toggling coil be pulsed again | fixed |
| [CG4](CG4-bounce-doubles-a-shed.md) | A contact's bounce doubled a shed | fixed |
| [CG5](CG5-restart-forgets-a-lockout.md) | A restart forgot a lockout | fixed |
| [CG6](CG6-stages-differ-in-silence.md) | A file's stages differed from the table's in silence | fixed |
| [CG7](CG7-returning-sag-sheds-nothing.md) | A sag that returned after a close by name shed nothing | fixed |
| [CG8](CG8-feeder-of-two-sheds-stays-off-unsaid.md) | A feeder that an order and a sag had shed stayed off, unsaid | fixed |
| [CG9](CG9-clean-restart-stops-a-toggle.md) | A clean restart stopped a toggling coil's sheds | fixed |
| [CG10](CG10-drill-sheds-for-real.md) | A drill shed load once a gateway left the pilot | fixed |
| [CG11](CG11-restored-feeder-trips-again-unsaid.md) | A restore exited 0 though protection had tripped a feeder again | fixed |
| [CG12](CG12-close-waits-in-the-broker.md) | A close waited in the broker | fixed |
| [CG13](CG13-unit-column-is-dropped.md) | A column of Modbus units was dropped, and the hospital shed | fixed |
| [CG14](CG14-edit-during-a-shed-misleads.md) | An edit during a shed made the screens wrong | fixed |
| [CH1](CH1-old-archiver-skips-its-unsettled-slots.md) | An archiver with an old disk ended its refill without a tally | fixed |
| [CO1](CO1-withdrawing-one-manifest-forgot-another.md) | Withdrawing one manifest forgot another with its number | fixed |
| [EO1](EO1-publish-counts-on-dead-voters.md) | `publish` took an electorate whose running voters were no quorum | fixed |
| [EW3](EW3-revocation-behind-a-change-of-voters.md) | A revocation was drafted behind a refused change of voters | fixed |
| [EO2](EO2-withdrawal-forgets-a-later-manifest.md) | Withdrawing one manifest made a key forget a later one that was published | fixed |
| [CO2](CO2-stale-archive-clears-a-relay.md) | A stale archive cleared a host that was then a relay | fixed |
| [CO3](CO3-cut-off-host-clears-a-relay.md) | A host that was cut off cleared a relay | fixed |
| [CO4](CO4-twin-alarm-of-a-replaced-key-does-not-return.md) | A twin alarm about a replaced key does not return to a recovered host | fixed |
| [CO5](CO5-incidents-folder-is-read-less-strictly.md) | An incident's folder was read less strictly than an archive | fixed |
| [CR1](CR1-id-saved-twice-after-two-handovers.md) | An id was saved twice after two handovers | fixed |
| [CR2](CR2-saved-tally-behind-open-slots.md) | A saved tally stayed overdue behind 32 open slots | fixed |
| [CR3](CR3-false-start-loses-the-voucher.md) | A start that ended at once lost the voucher | fixed |
| [CR4](CR4-pruning-a-stranded-slot-frees-its-id.md) | Pruning a stranded slot freed its id | fixed |
| [CR5](CR5-former-voters-follower-is-late.md) | A former voter's follower got a tally only after its deadline | fixed |
| [DP7](DP7-withdrawn-trip-misleads-the-desk.md) | A trip that took after its withdrawal misled the desk later | fixed |
| [DP8](DP8-order-cannot-be-typed-or-never-settles.md) | A group could not be typed, and an order never settled | fixed |
| [OF1](OF1-status-says-that-hosts-came-back.md) | The status said that hosts had come back while they were down | fixed |
| [XM22](XM22-listen-replaces-a-link-or-device.md) | `listen` replaced a link or a device with its cursor | fixed |
| [XM23](XM23-proofs-hold-a-flow-on-a-dead-path.md) | Proofs that kept coming held a flow on a dead path | fixed |
| [XQ12](XQ12-broken-chains-fill-the-window.md) | A confined host filled its neighbour's window of spans | fixed |
| [XQ13](XQ13-large-ballots-make-no-proof.md) | Two large ballots made no proof | fixed |
| [XQ14](XQ14-one-asker-takes-a-links-answers.md) | One asker took all the answers of a link | fixed |
| [CF1](CF1-retirement-takes-a-share.md) | A cleared retirement took the last copy of a voter's share | fixed |
| [CF2](CF2-false-loss-while-a-keeper-is-silent.md) | A follower got `data_loss` while a share's keeper was silent | fixed |
| [CS1](CS1-lost-load-earns-a-permit.md) | A lost load earned a stuck breaker a permit | fixed |
| [CS2](CS2-step-holds-up-a-standbys-trip.md) | A step held up a standby's automatic trip | fixed |
| [CS4](CS4-restore-of-another-authority-hides-a-sag.md) | Another authority's restore hid a returning sag | fixed |
| [CS5](CS5-dispatcher-closes-another-authoritys-feeder.md) | A dispatcher closed another authority's feeder | fixed |
| [CS6](CS6-close-waits-behind-the-broker.md) | A close waited behind the broker, and its expiry let it | fixed |
| [CS7](CS7-slow-contacts-double-an-order.md) | An order shed two or three times its amount when contacts were slow | fixed |
| [CS8](CS8-broker-keeps-a-shed-and-drops-its-restore.md) | A broker kept a shed, and dropped its restore | fixed |
| [CS9](CS9-gateways-file-lacks-an-authority.md) | A gateway's file left out an authority in which it only votes | fixed |
| [CS10](CS10-four-wrong-screens.md) | Screens missed a second trip, and misread a standby | fixed |
| [OF2](OF2-order-by-hand-does-not-judge-levels.md) | An order by hand did not judge its levels | fixed |
| [OF3](OF3-report-trusts-the-culprits-archive.md) | A report trusted the accused's own archive | fixed |
| [EL1](EL1-read-gives-up-on-a-round-that-is-being-closed.md) | A read gave up on a round that was being closed | fixed |
| [EL2](EL2-closed-receiver-ends-its-successor.md) | A receiver that had been closed ended its successor | fixed |
| [EL3](EL3-proof-at-an-opening-costs-the-round.md) | A proof that came just as a round opened cost that round | fixed |
| [EL5](EL5-upgrade-ends-the-permits.md) | A gateway's upgrade from version 5 ends its permits | open |
| [EY3](EY3-last-gateway-to-hear-is-replaced.md) | The last gateway to get the voters' word was replaced | fixed |
| [EY1](EY1-crew-opens-a-waiting-feeder.md) | A crew's opening counts as the trip that was waiting | fixed |
| [EV1](EV1-trip-fails-as-it-leaves.md) | A trip that had waited was called failed as it left | fixed |
| [EL6](EL6-rounds-refused-after-many-faults.md) | A healthy quorum refuses a round after many faults | partly fixed |
| [XQ15](XQ15-false-record-steers-the-budget.md) | A false record steered the budget | fixed |
| [CT1](CT1-rotation-in-a-wait-stops-sheds.md) | No gateway shed in a wait whose manifest also replaced keys | fixed |
| [CT3](CT3-unconfirmed-shed-needs-a-propose-table.md) | An unconfirmed shed needed a propose table | fixed |
| [CU1](CU1-ceded-slot-stops-a-refill.md) | A slot that no term can close keeps a new disk catching up | fixed |
| [ER1](ER1-refill-cancels-the-last-keeper.md) | A refill left out the one voter that still had the tallies | fixed |
| [ER2](ER2-more-archivers-hide-the-shares.md) | Naming more archivers hid the voters' shares | fixed |
| [ER4](ER4-poll-is-aborted-by-a-manifest.md) | A manifest aborted a poll | fixed |
| [CU2](CU2-publish-asks-through-a-dead-relay.md) | Publish asks a host through a dead relay | fixed |
| [EO3](EO3-cut-off-hosts-archive-clears-a-relay.md) | The archive of a host that was cut off cleared a convicted relay | fixed |
| [EO6](EO6-host-behind-the-accused-clears-it.md) | A host behind the accused cleared it | fixed |
| [EO5](EO5-decisions-asks-no-archiver.md) | On a voter, `decisions` left out the rounds that the archivers held | fixed |
| [EO7](EO7-manuals-install-cannot-read-the-manifests.md) | The manual's install during a recovery could not read the manifests | fixed |
| [EL4](EL4-retirement-leaves-passed-slots-stranded.md) | Slots that an archive had gone past stayed stranded once their authority was retired | fixed |
| [ER5](ER5-decisions-fails-when-a-term-begins.md) | `decisions` failed in mid-row if a term began while it ran | fixed |

## Found in version 6, and in its fixes

| | What happened | State |
| --- | --- | --- |
| [JF3](JF3-clock-step-passes-for-a-snapshot.md) | A clock that was set made hosts restart, as if from a snapshot | limit |
| [JF4](JF4-slow-greeting-passes-for-a-snapshot.md) | A slow greeting made spokes restart, as if from a snapshot | fixed |
| [JF5](JF5-deleted-voucher-is-not-written-again.md) | A voucher that was deleted under a running host was never written again | fixed |
| [JM1](JM1-stored-gap-holds-up-own-messages.md) | A stored gap held up the messages within a host that had a new disk | fixed |
| [JS2](JS2-rotation-in-an-outage-strands-the-host.md) | A short outage during a rotation stranded the host | fixed |
| [JS3](JS3-unfinished-greetings-fill-the-memory.md) | A stranger's unfinished greetings took a host past 256 MiB | fixed |
| [JS4](JS4-plain-text-in-the-log.md) | The HTTP server put plain text in a JSON log | fixed |
| [JC2](JC2-console-doubts-healthy-voting.md) | The console doubted voting while every round was saved | fixed |
| [JC5](JC5-host-behind-a-dropper-says-voting-has-stopped.md) | A host behind a dropper said that voting had stopped, and that it could vote | fixed |
| [JC6](JC6-stuck-feeder-leaves-the-lists.md) | A stuck feeder leaves every list at the restore | fixed |
| [JC7](JC7-totals-disagree.md) | The totals disagree, and a dead substation's feeder reads off | fixed |
| [JC8](JC8-hosts-without-agents-look-well.md) | Hosts whose gateways had all stopped looked well | fixed |
| [JU1](JU1-order-that-opens-nothing-exits-0.md) | An order by hand that opens nothing exits with 0 | fixed |
| [JU2](JU2-order-by-hand-blinds-the-desk.md) | An order by hand blinds the dispatcher's host | fixed |
| [JX1](JX1-plan-ignores-what-is-down.md) | `plan` and `draft` ignored what was down or quarantined | fixed |
| [WO3](WO3-revocation-counts-on-hosts-that-have-never-run.md) | A revocation counted on hosts that had never run | fixed |
| [WO4](WO4-revocation-passes-when-the-host-cannot-tell.md) | A revocation passed when the host that was asked could not tell | fixed |
| [WO2](WO2-way-back-puts-back-the-file-of-version-6.md) | The way back put back a gateway's file of version 6 | fixed |
| [WO5](WO5-archive-lacks-the-last-rounds.md) | `archive` exited with 0, and lacked rounds that were saved just before | fixed |
| [WO6](WO6-merged-cells-and-rt-are-misread.md) | Merged cells and "Delay (RT)" were misread in silence | fixed |
| [WO7](WO7-office-says-misleading-things.md) | Four things that the office said were misleading | fixed |
| [JX2](JX2-not-enrolled-passed-for-notes.md) | A column headed "Not enrolled" passed for notes | fixed |
| [JX3](JX3-remark-hid-a-headings-unit.md) | "Usual MW (winter)" was said to lack a unit | fixed |
| [ZP3](ZP3-own-stall-passes-for-silence.md) | A host took its own stall for another's silence | fixed |
| [JF6](JF6-unfinished-shed-is-not-ordered-again.md) | An unfinished shed is not ordered again | fixed |
| [JG1](JG1-drawn-closes-against-a-step.md) | Drawn tests show closes against a standing step | fixed |
| [JS1](JS1-voting-never-resumes-after-a-split.md) | Voting does not resume after a split | fixed |
| [JX4](JX4-rounds-archived-without-an-outcome.md) | Rounds read archived with no outcome | fixed |
| [JX5](JX5-connected-voter-is-never-told.md) | Connected voters were never told of saved rounds | fixed |
| [GT1](GT1-host-keeps-the-voters-word-until-it-is-old.md) | A host could keep the voters' word until it was old | fixed |
| [GT2](GT2-order-stays-unsure-on-slow-links.md) | Over slow links a Go program's order stayed unsure | fixed |
| [GT3](GT3-carried-permit-outlasts-a-pause.md) | A permit with no count outlasted a pause just after a restart | fixed |
| [GT4](GT4-four-small-faults-of-the-guards.md) | Four small faults of the guards | fixed |
| [GT5](GT5-mqtt-requests-leave-out-of-their-order.md) | MQTT requests could leave out of the order of their numbers | fixed |
| [JF1](JF1-mqtt-reconnect-holds-up-trips.md) | After a reset of its MQTT connection, a gateway tripped none of 100 relays | fixed |
| [JF2](JF2-large-mqtt-shed-drops-its-own-connection.md) | A shed of over 60 MQTT relays made the gateway hang up on a sound broker | fixed |
| [GT6](GT6-gateways-stay-unsure-after-an-upgrade.md) | Gateways stayed unsure of the directives after an upgrade | fixed |
| [GT7](GT7-oversized-docket-crashes-a-junction.md) | An oversized docket crashed a junction, or shut a true bundle out | fixed |
| [GT8](GT8-docket-in-parts-is-packed-for-ever.md) | A docket in parts could be packed for ever | fixed |
| [GT9](GT9-way-back-forgets-a-forger-of-dockets.md) | After a way back, version 6 does not quarantine a forger of dockets | fixed |
| [JA1](JA1-a-few-flows-starve-on-the-path-that-is-left.md) | A few flows starve on the path that is left | fixed |
| [JA2](JA2-answers-to-searches-shut-the-fence.md) | Answers to a liar's searches shut their host's floods out of other regions | fixed |
| [JL1](JL1-commitment-across-the-deadline.md) | A commitment whose sync spanned the deadline was never sent | fixed |
| [JR1](JR1-former-voter-keeps-an-overdue-round.md) | A former voter kept a round overdue for good | fixed |
| [JR2](JR2-backlog-outgrows-its-share.md) | A backlog outgrew its share, and other authorities stopped | fixed |
| [PK1](PK1-standby-keeps-slots-with-late-tallies.md) | A standby behind a dropper kept slots that it could not save | fixed |
| [PK2](PK2-unset-clock-erases-suspects.md) | A boot with an unset clock erased the list of suspects | fixed |
| [CM1](CM1-a-long-audit-stalled.md) | A long audit stalled for 3 s every 85 pages, and made suspects of its path | fixed |
| [GA1](GA1-transfer-goes-on-before-a-slow-breaker-moves.md) | `open` and `close` exited with 0 while an opposite command was on its way | fixed |
| [GA2](GA2-not-done-and-the-breaker-closes.md) | `qmesh close` said NOT DONE, and the breaker then closed | fixed |
| [GA3](GA3-sparing-in-a-stand-down-sheds-too-much.md) | To spare a feeder in a stand-down shed one too many | fixed |
| [GA4](GA4-desk-misses-what-came-under-a-slow-clock.md) | A desk never learned what was saved while its clock was slow | fixed |
| [GA5](GA5-desk-keeps-a-directive-whose-end-was-pruned.md) | A directive stood for good where its end had been pruned unread | fixed |
| [GA6](GA6-restore-that-spares-trips-another-feeder.md) | `restore --except` had another feeder tripped first | fixed |
| [GA7](GA7-close-that-took-exits-1.md) | `qmesh close` exited with 1 after 35 s, though the breaker had closed | fixed |
| [SU1](SU1-honest-relays-are-named-as-suspects.md) | A split, a full link or a flapping one made honest relays suspects | fixed |
| [SU2](SU2-link-that-is-always-reset-looks-up.md) | A link whose every connection was reset at once was never reported as down | fixed |
| [SU3](SU3-only-relay-drops-replies-unnamed.md) | The only relay of a voter could drop its replies, pass the tests and never be named | fixed |
| [SU4](SU4-replayer-frames-its-neighbours.md) | A host that repeated its own packets had its honest neighbours confirmed for junk | fixed |
| [GA8](GA8-reserve-stays-open-after-a-close-by-hand.md) | After a close by hand, the next sag did not close a reserve | fixed |
| [SU5](SU5-overloaded-mesh-lists-honest-suspects.md) | An overloaded mesh lists honest suspects | fixed |
| [RG1](RG1-floods-spread-between-regions.md) | With 3,000 slow hosts, one region's floods set off the next one's | open |
| [FW1](FW1-starved-hosts-give-followers-a-gap.md) | On starved hosts, followers are told of a gap where slots were closed late | fixed |
| [GA10](GA10-standby-says-that-a-transfer-may-go-on.md) | `open` and `close` exited with 0 on a standby's word, while an opposite command was on its way | fixed |
| [GA11](GA11-restore-except-closes-that-feeder-first.md) | `restore --except` closed the feeder that it seemed to leave out | fixed |
| [GA12](GA12-six-wrong-words-on-directives.md) | Six things that the commands said wrongly, or not at all | fixed |
| [GA13](GA13-standby-hides-the-end-of-an-opening.md) | A breaker stayed open by name after its close, beside a standby | fixed |
| [GA14](GA14-orders-from-clocks-that-ran-ahead-come-back.md) | What was saved while all clocks ran ahead stopped true orders | fixed |
| [GA15](GA15-desk-does-not-see-its-clock-set.md) | GA4's fix did nothing on a real host | fixed |
| [GA9](GA9-dispatchers-trip-holds-up-a-sags.md) | A dispatcher's trip that was stopped, or waited, held up a sag's | fixed |
| [LB1](LB1-late-ballots-make-no-proof.md) | Two ballots made no proof if one came after the deadline | partly fixed |
| [LM1](LM1-a-delayer-buys-a-dropper-time.md) | A relay that delayed messages bought a dropper time | fixed |
| [OC1](OC1-dead-host-reads-well-with-a-new-key.md) | A dead host read well when it got a new key | fixed |
| [OC2](OC2-rejoined-host-counts-dead-voters.md) | A host that had been cut off counted dead voters in the spare | fixed |
| [OC3](OC3-unused-slots-stay-catching-up.md) | Unused slots read `catching up` on hosts that had not pruned them | fixed |
| [PK3](PK3-false-word-of-a-lost-link-helps-droppers.md) | Droppers that say that a link is lost cost rounds on long paths | open |
| [PK4](PK4-returning-acting-host-opens-unasked.md) | An acting host that has just returned opens a slot without asking | open |
| [PK5](PK5-return-of-dead-hubs-sets-off-floods.md) | The return of dead hubs sets off floods | open |
| [UP1](UP1-new-gateway-is-unsure-for-30-s.md) | A gateway that started with its mesh was unsure for 30 s | fixed |
| [UP2](UP2-ansible-loses-output-in-a-stall.md) | Playbooks trusted output that Ansible can lose | fixed |
| [MU1](MU1-gap-is-written-before-an-undated-message.md) | A restart turned a waiting message into a gap | fixed |
| [LS1](LS1-rounds-are-late-half-a-minute-after-a-split.md) | On the thinnest links, rounds are late from half a minute after a long split | open |
| [CT9](CT9-console-tests-hang-after-a-stall.md) | The console's tests hung when a stall restarted a host | fixed |
| [GA16](GA16-slow-clock-voids-true-orders.md) | GA14's fix let a slow clock void true sheds, holds and stand-downs | fixed |
| [GA17](GA17-close-is-done-before-a-repeated-trip-shows.md) | `close` exited with 0 while a slow device still queued a repeated trip | fixed |
| [GA18](GA18-sound-feeders-fail-after-another-resume.md) | After another authority's resume, sound feeders read `failed to open` | fixed |
| [HC1](HC1-hidden-claims-spoil-a-retry.md) | Hidden claims can spoil each retry of one proposer | open |
| [GA19](GA19-order-sheds-one-feeder-too-many.md) | An order shed one feeder more than it needed | fixed |
| [MU2](MU2-repeat-waits-behind-many-gaps.md) | A repeated message waits behind the gaps of many sessions | fixed |
| [MU3](MU3-joined-gap-begins-with-a-doubted-one.md) | Consumed messages were called undeliverable after a restart of their receiver's host | fixed |
| [FZ9](FZ9-two-finds-of-fresh-schedules.md) | A wrong receipt, and a failure that a follower never got | fixed |

## Found in version 7, and in its fixes

| | What happened | State |
| --- | --- | --- |
| [IC1](IC1-restart-reorders-waiting-proposals.md) | A restart saved waiting proposals in another order | fixed |
| [IC2](IC2-later-manifest-makes-replies-whole.md) | After any manifest, one frozen relay made rounds miss | fixed |
| [IC3](IC3-standby-is-told-no-outcome.md) | Followers on a standby with no vote got no tally | fixed |
| [IC4](IC4-gather-had-its-own-quorum.md) | Needed voters behind slow links doubled a round's time | fixed |
| [IC5](IC5-thin-spur-voter-is-told-late.md) | A voter on a thin spur learned a missed tally after four minutes | fixed |
| [IC6](IC6-claims-keep-to-a-cut-region.md) | A rogue opener locked the honest one out of a cut region | fixed |
| [IC6b](IC6b-rogue-takes-one-turn.md) | A rogue opener can take one turn across a cut region | open |
| [IC7](IC7-outgoing-opener-loses-its-floods.md) | An outgoing opener lost most rounds while a handover waited | fixed |
| [ID1](ID1-failed-close-frees-a-feeder.md) | A close by name that never left let a restore undo an order | fixed |
| [ID2](ID2-hold-is-lost-with-a-change-of-authority.md) | A reserve that was open by name closed after a change of authority | fixed |
| [ID2b](ID2b-moved-hold-is-lost-with-the-state.md) | A hold that has moved with its feeder is lost with its gateway's state | partly fixed |
| [ID3](ID3-returning-host-trips-a-closed-feeder.md) | A returning host tripped a feeder that a person had closed | fixed |
| [ID4](ID4-order-opens-more-after-scada.md) | An order opened one more feeder after SCADA had taken over | fixed |
| [ID5](ID5-spared-feeder-that-cannot-close.md) | Sparing a feeder that could not close shed one too many | fixed |
| [ID6](ID6-restarted-host-misjudges-turns.md) | A host that had been down passed over the feeder that was off least | fixed |
| [ID7](ID7-stuck-breaker-is-made-up-for-late.md) | A stuck breaker was made up for after 10 s, and not 3 | fixed |
| [ID8](ID8-restore-opens-a-tie.md) | The restore after a sag opened the tie of a load transfer | fixed |
| [ID9](ID9-reserve-at-rest-is-called-shed.md) | A reserve at rest was called shed after a sag | fixed |
| [ID10](ID10-renamed-feeder-is-made-up-for.md) | An order made up for a renamed feeder that was still off | fixed |
| [ID11](ID11-closed-feeders-fill-the-limit.md) | Feeders that were closed in a stand-down still filled the limit | fixed |
| [ID12](ID12-resume-opens-a-reserve.md) | A resume opened a reserve | fixed |
| [ID13](ID13-close-is-done-by-another-breakers-contact.md) | `qmesh close` exited with 0 on another breaker's contact | fixed |
| [ID14](ID14-moved-dispatcher-closes-all-at-once.md) | A dispatcher on a new host closed 24 MW at once | fixed |
| [ID15](ID15-restore-closes-under-the-signed-lockout.md) | A restore closed under the lockout that the signed table names | fixed |
| [ID16](ID16-rotation-relieves-a-feeder-that-cannot-close.md) | A rotation relieved a feeder that could not close | fixed |
| [ID17](ID17-stand-down-returns-after-a-lost-state.md) | A stand-down that two dispatchers had ended came back after a lost state | fixed |
| [IF1](IF1-chunked-receive-refuses-the-agents-votes.md) | A waiting call in chunks had its agent's votes refused | fixed |
| [IF2](IF2-two-receivers-starve-the-other-agents.md) | Two agents' waiting calls starved all others | fixed |
| [IF3](IF3-dead-unit-behind-a-slow-converter.md) | A dead unit behind a slow converter kept a sound breaker from being read | open |
| [IF4](IF4-crippling-rate-is-no-risky-change.md) | A rate that `plan` refuses was signed as no risky change | fixed |
| [IF5](IF5-steady-retained-meter-was-dropped.md) | A retained meter with a steady value was dropped in a sag | fixed |
| [IF6](IF6-close-onto-a-fault-is-called-no-move.md) | A close onto a fault was reported as no move | fixed |
| [IF7](IF7-orders-is-silent-while-its-host-is-down.md) | `qmesh orders` was silent while its host was down | fixed |
| [IF8](IF8-status-word-of-all-ones-was-never-read.md) | A status word of all ones was never read | fixed |
| [IF9](IF9-dashboard-paints-trouble-green.md) | The dashboard painted lost neighbours and dead hosts green | fixed |
| [IF10](IF10-thousands-point-makes-a-rate-of-64-bits.md) | `64.000` under bit/s was read as 64 | fixed |
| [IF11](IF11-round-trip-is-read-as-one-way.md) | A round trip was read as a delay one way | fixed |
| [IF12](IF12-dashboard-names-no-lone-suspect.md) | The dashboard did not name a lone suspect | fixed |
| [IF13](IF13-sound-restore-logs-an-error.md) | A sound restore logged that it was held back | fixed |
| [IF14](IF14-callers-deadline-is-called-a-restart.md) | A caller's own deadline was called a restart | fixed |
| [IG1](IG1-level-put-back-by-hand-is-not-shed-again.md) | A level that was put back by hand was not shed when its sag returned | fixed |
| [IG2](IG2-restore-of-another-authority-hides-a-sag.md) | A restore of an authority that the proposer does not obey hid a sag | fixed |
| [IG3](IG3-feeder-closed-near-the-threshold-is-never-shed.md) | A feeder that was closed near the threshold was never shed again | fixed |
| [IG4](IG4-page-ends-in-mid-sag-with-no-meter.md) | With no meter, the page for a reclosed feeder ended in mid-sag | fixed |
| [IG5](IG5-fast-gateway-misses-a-shed-in-silence.md) | A gateway whose clock was hours fast missed a shed in silence | fixed |
| [IG6](IG6-restart-after-fast-clocks-misses-a-shed.md) | A gateway that restarted after a spell of fast clocks missed a shed in silence | fixed |
| [IG7](IG7-restore-closes-just-after-the-gateways-own-sag.md) | A restore closed a second after the gateway's own sag | fixed |
| [IG8](IG8-clocks-set-back-close-a-reserve-twice.md) | Clocks that were set back closed a reserve twice in a sag | fixed |
| [IG9](IG9-clocks-set-back-end-a-hold.md) | Clocks that were set back ended an operator's hold | fixed |
| [IG10](IG10-clocks-set-back-hide-a-lockout.md) | Clocks that were set back made a restore forget a lockout | fixed |
| [IG11](IG11-counted-reclose-keeps-the-permit.md) | A counted reclose just after a trip kept the permit | fixed |
| [IG12](IG12-second-restore-ends-the-page.md) | The restore of a milder sag ended the page for a feeder that stayed off | fixed |
| [IG13](IG13-proposer-with-a-reserve-never-orders-again.md) | A proposer whose only row closes a reserve never ordered a shed again | fixed |
| [IG14](IG14-shed-by-hand-cuts-a-shed-short.md) | A shed by hand for as much cut a slow site's shed short | fixed |
| [IG15](IG15-second-authoritys-shed-is-never-ordered-again.md) | An unfinished shed of a second authority was never ordered again | fixed |
| [IG16](IG16-second-gateway-on-its-own-port-closed-too.md) | A second gateway with its own port on the device closed too | fixed |
| [IH1](IH1-queued-manifest-gives-a-cheat-its-vote-back.md) | A queued manifest gave a proved cheat its vote back | fixed |
| [IH2](IH2-follower-on-a-thin-spur.md) | A follower on a thin spur never got its backlog, and no error | fixed |
| [IH3](IH3-saved-id-is-called-overtaken.md) | The repeat of a saved and pruned id was called `aborted` | fixed |
| [IH4](IH4-voters-with-the-proof-hand-over-to-a-cheat.md) | Voters that held the proof handed over to a rotated cheat | fixed |
| [IH5](IH5-archiver-on-a-thin-spur.md) | An archiver on a thin spur fell behind for good | fixed |
| [IM1](IM1-restart-reorders-waiting-proposals.md) | A restart saved waiting proposals in another order | fixed |
| [IM2](IM2-lost-refusal-lets-a-passed-proposal-through.md) | A lost refusal let a passed proposal through | fixed |
| [IM3](IM3-first-missed-order-is-never-told.md) | An actuator that had seen no round told only of the newest missed order | fixed |
| [IM4](IM4-returning-gateway-is-never-shed.md) | A gateway that returned in a lasting sag was never shed | fixed |
| [IM5](IM5-missed-order-is-told-again.md) | The newest missed order was told again at each restart of the host | fixed |
| [IM6](IM6-proposal-that-named-a-slot-is-saved-last.md) | A proposal that had named a slot was saved after a later one | fixed |
| [IM7](IM7-ready-before-an-order-in-force.md) | `ready` came before an order in force | fixed |
| [IM8](IM8-far-gateway-never-trips.md) | A gateway far from the voters never tripped, and nothing paged | fixed |
| [IM9](IM9-gateway-on-a-thin-spur-never-trips.md) | A gateway behind thin lines never tripped, and nothing paged | fixed |
| [IM10](IM10-moved-agents-passed-proposal-is-saved.md) | A passed proposal was saved at its agent's next host | fixed |
| [IO1](IO1-revoking-a-confined-relay-stops-voting.md) | Revoking a confined relay stopped the voting, unrefused | fixed |
| [IO2](IO2-suspects-says-that-a-needed-relay-cuts-nobody-off.md) | `qmesh suspects` said that a needed relay would cut nobody off | fixed |
| [IO3](IO3-staged-command-sheds-what-it-excepts.md) | A newer `qmesh` shed the feeder that it was told to spare | fixed |
| [IO4](IO4-propose-exits-0-with-no-answer.md) | `propose` exited with 0 beside a stuck breaker | fixed |
| [IO5](IO5-messages-stay-on-an-avoided-host.md) | A running stream of messages stayed on an avoided host | fixed |
| [IO6](IO6-rotation-piles-up-feeders.md) | A rotation opened one more feeder each turn, and closed none | fixed |
| [IO7](IO7-way-back-sheds-a-spared-feeder.md) | After a way back, an order shed a feeder that was spared | fixed |
| [IO8](IO8-refused-reports-call-leaves-no-event.md) | A refused `Reports` left no event | fixed |
| [IO9](IO9-recaps-fill-the-slots.md) | Recaps filled half of the slots beside gateways of version 6 | fixed |
| [IO10](IO10-staging-passed-a-breaker-that-is-not-shed.md) | Staging passed a breaker that would no longer be shed | fixed |
| [IO11](IO11-order-runs-down-beside-old-gateways.md) | An order ran down to nothing beside gateways of version 6 | fixed |
| [IR1](IR1-restart-reorders-waiting-proposals.md) | A restart saved waiting proposals in another order | fixed |
| [IR2](IR2-voters-ruled-out-a-pruned-tally.md) | Voters signed that a pruned tally had never been saved | fixed |
| [IR3](IR3-messages-keep-crossing-an-avoided-host.md) | Messages kept crossing an avoided host | fixed |
| [IR4](IR4-dead-voter-reads-well-beside-a-restarting-host.md) | A dead voter read as well beside a host that kept restarting | fixed |
| [IR5](IR5-spare-counts-a-voter-that-keeps-crashing.md) | The spare counted a voter that kept crashing | fixed |
| [IS1](IS1-polling-in-an-outage-stops-voting.md) | Agents that polled through an outage stopped all voting at their host | fixed |
| [IS2](IS2-large-messages-take-a-host-past-its-memory.md) | Large messages took an ordinary host to 450 MiB | fixed |
| [IS3](IS3-full-link-gets-an-honest-relay-confirmed.md) | A full link got an honest relay confirmed | fixed |
| [IS4](IS4-host-behind-a-thin-line-cannot-be-audited.md) | A host behind a thin line could not be audited | fixed |
| [IS5](IS5-status-counts-a-part-of-the-overdue.md) | `status` counted a part of the overdue rounds | fixed |
| [IV1](IV1-shortfall-beside-a-spared-feeder.md) | A spared feeder that was off read as a shortfall | fixed |
| [IV2](IV2-stopped-suspect-cuts-nobody-off.md) | A stopped suspect was said to cut nobody off | fixed |
| [IV3](IV3-opened-feeder-has-no-load.md) | A feeder that was open by name read 0 MW, with no time | fixed |
| [IV4](IV4-silent-opened-feeder-reads-like-one-that-is-on.md) | A silent feeder that was open by name read like one that was on | fixed |
| [IV5](IV5-outage-ends-though-the-feeder-is-held-open.md) | An outage ended at the restore, though its feeder was held open by name | fixed |
| [IV6](IV6-stuck-breaker-reads-on-after-open.md) | A breaker that stuck under `qmesh open` read as on | fixed |
| [IV7](IV7-backticks-vanish-from-names.md) | Backticks vanished from names on the console | fixed |
| [IV8](IV8-silent-feeder-reads-closing.md) | A silent feeder read "closing" in a stand-down | fixed |
| [IV9](IV9-what-needs-attention-is-out-of-view.md) | During a shed, what needs attention was out of view | fixed |
| [IV10](IV10-long-names-of-suspects-are-cut.md) | Long names among the suspects were cut | fixed |
| [IV11](IV11-times-lists-and-advice-on-the-console.md) | The console mixed time zones, ran names together, and kept old advice | fixed |
| [KN1](KN1-late-tally-voids-a-true-shed.md) | A late tally under a slow clock voided a true shed | fixed |
| [KN2](KN2-resume-from-fast-clocks-ends-a-later-stand-down.md) | A resume from fast clocks ended a later stand-down at a reader with no state | fixed |
| [KN2b](KN2b-marks-from-fast-clocks-come-back.md) | A sparing from fast clocks comes back for a reader with no state | open |
| [KN3](KN3-restore-from-fast-clocks-stops-a-true-shed.md) | A restore from fast clocks stopped every true shed | fixed |
| [KN4](KN4-close-is-done-before-a-slow-trip-shows.md) | `close` exited with 0 though an earlier trip had never shown | fixed |
| [KN5](KN5-host-hides-an-old-stand-down.md) | A compromised host could hide an old stand-down from its gateway | fixed |
| [KN6](KN6-crews-opening-counts-as-shed-after-a-crash.md) | A crew's opening counted as shed after a gateway's crash | fixed |
| [KN7](KN7-spare-counts-a-voter-that-died-while-cut-off.md) | The spare counted a voter that had died while it was cut off | fixed |
| [KN8](KN8-incident-clears-a-host-on-an-old-roll-call.md) | `incident` cleared a host on an old roll call | fixed |
| [KN9](KN9-mesh-stays-down-after-an-attack.md) | The mesh stays down after an attack on slow hosts has ended | partly fixed |
| [KN10](KN10-damaged-host-gives-its-gateway-no-order.md) | A host that waited for a dead neighbour gave its gateway no order | fixed |
| [KN11](KN11-slewed-clock-hides-steps.md) | A clock that was slewed hid steps from a desk, and a resume from a gateway | fixed |
| [KN12](KN12-conviction-fails-a-round.md) | A conviction in mid-round fails a round that needs the culprit | open |
| [KN13](KN13-fence-stops-large-motions-on-a-detour.md) | One dead relay stopped large motions in a large mesh | fixed |
| [KN13b](KN13b-fence-slows-closers-and-floods.md) | The fence slows large motions that no tree carries | open |
| [KN14](KN14-exhausters-cost-honest-hosts-their-say.md) | A few hosts that exhaust their neighbours cost honest hosts their say | open |
| [KN15](KN15-resting-spur-is-checked-late.md) | A falsified log on a resting spur shows after a minute, and colluders can thin out far answers | open |
| [KN16](KN16-relay-that-drops-only-replies-is-never-confirmed.md) | A relay that drops only replies is never confirmed | open |
| [KN17](KN17-one-dead-proposer-ends-the-repeats.md) | One dead proposer ended the repeats of a shed | fixed |
| [KN18](KN18-hosts-behind-a-liar-switch-early.md) | Hosts behind a liar switch early, and a stalled playbook can leave a host as it was | open |
| [KN19](KN19-single-hosts-lack-proofs.md) | At 3,000 hosts, single hosts still lacked proofs at the end of a run | open |
| [KN20](KN20-voters-never-told-of-saved-rounds.md) | A busy voter was not told of the last rounds of a run | fixed |
| [KN21](KN21-round-is-saved-long-after-its-voters-are-back.md) | A round was saved 95 s after its last voter was back | open |
| [KN22](KN22-relay-that-never-signs-passes-its-credit.md) | A relay that never signs passes its credit | open |
| [KN23](KN23-freshly-dated-id-is-refused.md) | An id that was dated as its host started was refused at every try | fixed |
| [KN24](KN24-late-tallies-and-slots-in-rough-runs.md) | Tallies, slots and first rounds were late in rough runs | open |
| [KN25](KN25-demo-makes-up-late.md) | The dispatch demo sometimes made up for its stuck breaker after 13 s | fixed |
| [KN26](KN26-thief-passes-the-limit-of-voters-without-a-count.md) | A thief passes a dispatcher's limit if most voters have lost their count | partly fixed |
| [KN27](KN27-forced-handover-with-a-rotated-cheat-saves-nothing.md) | A forced handover that seated a rotated cheat was published, and saved no round | fixed |
| [KN28](KN28-way-back-with-counters-restores-nothing.md) | After a way back with counters in the table, nothing was restored | fixed |
| [KN29](KN29-plan-misjudges-links-of-a-mixed-mesh.md) | `plan` misjudges half of a mixed mesh's links | open |
| [KN30](KN30-floods-push-traffic-out-of-a-log.md) | Floods still push other traffic out of a host's log | open |
| [LC1](LC1-decisions-omitted-the-rounds-before-a-standbys.md) | `decisions` omitted the rounds before a cut-off standby's | fixed |
| [LC2](LC2-archive-passed-a-pruned-tally-as-empty.md) | `archive` passed a pruned tally's slot as empty | fixed |
| [LC3](LC3-archive-called-a-left-branchs-slots-empty.md) | `archive` called a left branch's slots empty | fixed |
| [LC4](LC4-new-disk-calls-a-message-queued-too-soon.md) | `GetReceipts` called a message queued on a new disk that had heard no neighbour | fixed |
| [LC5](LC5-revoked-voters-give-orders-in-a-forced-wait.md) | Revoked voters gave valid orders until a forced handover was due | fixed |
| [LC6](LC6-follower-on-a-full-disk-misses-a-tally.md) | A follower on a full disk never got a tally that its host had missed | fixed |
| [LC7](LC7-void-tally-makes-hosts-shun-each-other.md) | One void tally made honest hosts shun each other | fixed |
| [LC8](LC8-rebooted-voters-wait-for-a-forced-handover.md) | Rebooted voters gave no vote until a forced handover was due | fixed |
| [LC9](LC9-new-archiver-disk-stops-pruning.md) | An archiver's new disk stopped all pruning for the age of the manifest | fixed |
| [LG1](LG1-standby-strands-a-feeder-of-a-rotation.md) | A standby of the same agent made a rotation strand feeders | fixed |
| [LG2](LG2-level-is-restored-in-another-questions-sag.md) | A level was put back in a sag of another question | fixed |
| [LG3](LG3-lowering-behind-a-hung-disk-stops-a-shed.md) | A lowering that waited for a hung disk stopped a level's sheds | fixed |
| [LG4](LG4-hung-disk-kept-a-gateway-from-its-broker.md) | A hung disk kept a gateway from its broker | fixed |
| [LG5](LG5-shed-lowers-a-level-above-its-top.md) | A shed lowered a level from 120 to 30 | fixed |
| [LG6](LG6-far-agent-that-reads-orders-never-gets-a-slot.md) | A far agent that read orders never got a slot | fixed |
| [LG7](LG7-outstation-shows-an-unseen-feeder-as-closed.md) | The outstation showed an open feeder as closed | fixed |
| [LG8](LG8-dead-outstation-held-up-its-neighbour.md) | A dead DNP3 outstation held up its neighbour's trip | fixed |
| [LN1](LN1-desk-loses-a-feeder-that-leaves-the-table.md) | A desk lost count of a shed feeder that had left the table, or was rewired | fixed |
| [LN2](LN2-rotation-sheds-a-reserve.md) | A rotation tripped a reserve that a sag had just closed | fixed |
| [LN3](LN3-reopened-feeder-leaves-the-screen-calm.md) | A shed feeder that protection had reopened left the screen calm | fixed |
| [LN4](LN4-clock-cuts-a-stage-short.md) | A wrong clock cut the pause between two stages short | partly fixed |
| [LN5](LN5-orders-fail-after-clocks-go-back.md) | New orders were passed over or held after all clocks went back | fixed |
| [LN6](LN6-screen-keeps-a-state-that-has-ended.md) | The screen kept three states that were false or had ended | fixed |
| [LN9](LN9-rotation-beside-version-7-opens-one-too-many.md) | Beside a gateway of version 7, a rotation opens a feeder for one that cannot close | fixed |
| [LN10](LN10-late-opening-is-blamed-on-protection.md) | An opening long after a close was blamed on protection | fixed |
| [LN11](LN11-desk-that-missed-fast-clocks-gives-no-order.md) | A dispatcher's host that was off while all clocks ran ahead could give no order | fixed |
| [LN12](LN12-renamed-and-rewired-feeder-reads-closed.md) | A shed feeder that was renamed and rewired was taken for closed | fixed |
| [LN13](LN13-edit-forgets-a-persons-close.md) | An edit of a breaker's points forgot that a person had closed it | fixed |
| [LN14](LN14-restore-closes-what-a-step-keeps-again.md) | A restore closed a feeder that the standing order kept | fixed |
| [LN15](LN15-renamed-reserve-closes-though-it-is-open-by-name.md) | A renamed reserve closed, though it was open by name | fixed |
| [LN16](LN16-acknowledge-leaves-a-close-onto-a-fault.md) | `acknowledge` did not end the word that a breaker had opened again | fixed |
| [LN17](LN17-sags-feeder-counts-as-the-orders.md) | A feeder that a sag had opened was counted as the order's | fixed |
| [LN18](LN18-report-from-fast-clocks-answers-a-later-step.md) | A report from while all clocks ran ahead passed for the answer to a later step | fixed |
| [LN19](LN19-reserve-of-version-7-is-called-shed.md) | A reserve at rest was still called shed, beside a gateway of version 7 | fixed |
| [LN20](LN20-new-desk-does-not-give-way.md) | A desk on a new disk went on with an order after SCADA had taken over | fixed |
| [ZN1](ZN1-restore-opens-a-crews-close-after-a-restart.md) | A restore opened a reserve that a crew had closed while its gateway was down | fixed |
| [ZN2](ZN2-reserve-closes-twice-after-clocks-go-back.md) | A reserve was closed twice in a sag, after all clocks had gone back | fixed |
| [ZN3](ZN3-order-trips-an-unseen-close.md) | An order tripped a feeder that a crew had closed while its gateway forgot it | partly fixed |
| [ZN4](ZN4-old-word-of-a-returning-feeder.md) | A feeder that came back from another authority was shown as it had stood when it left | fixed |
| [ZN5](ZN5-relief-for-a-returning-feeder.md) | A rotation relieved a feeder that had come back from another authority, and could not close | fixed |
| [ZN6](ZN6-order-sheds-a-reserve-after-a-lost-state.md) | An order shed a reserve that a sag had closed, once its gateway had lost its state | fixed |
| [ZG1](ZG1-substation-moves-and-a-hold-is-lost.md) | A breaker that was open by name closed once its whole substation had moved to another authority | fixed |
| [ZG2](ZG2-ended-hold-comes-back-with-its-feeder.md) | A hold that has ended in another authority comes back with its feeder | open |
| [ZG3](ZG3-close-exits-0-on-an-unknown-position.md) | An order by hand exited with 0 though its breaker's contact had become unknown | fixed |
| [ZG4](ZG4-slow-outstations-jam-each-other.md) | After one lost answer, two slow DNP3 outstations on a half-duplex line jammed each other | fixed |
| [ZN7](ZN7-calm-screen-beside-a-feeder-with-no-permit.md) | A screen had no concern for 20 s, though a shed feeder had lost its permit | fixed |
| [ZN8](ZN8-restore-opens-a-crews-close-after-a-failed-one.md) | A restore opened a reserve that a crew had closed after the sag's close had failed | fixed |
| [ZN9](ZN9-feeder-stays-off-in-silence-after-fast-clocks.md) | A feeder that a sag had shed stayed off with no page, after all clocks had run ahead | fixed |
| [ZN10](ZN10-opening-by-name-counts-as-the-orders.md) | A feeder that was opened by name just before a step counted as the order's | fixed |
| [ZN11](ZN11-relief-opens-half-a-minute-early.md) | A relief opened up to half a minute before its feeder could be released | fixed |
| [ZN12](ZN12-keep-passes-for-a-release-after-a-move.md) | A sag's restore closed an order's feeder that had been in another authority | fixed |
| [ZN13](ZN13-orders-after-all-clocks-go-back.md) | An order misjudges times after all clocks have been set back | open |
| [ZN14](ZN14-rewired-and-then-renamed-feeder-reads-closed.md) | A shed feeder that was rewired and then renamed was taken for closed | fixed |
| [ZN15](ZN15-two-nights-are-not-traced.md) | Two nights with right clocks were never traced | open |
| [ZS18](ZS18-test-orders-before-the-voters-have-answered.md) | A test gave its order before the voters had answered the desk | fixed |
| [ZA3](ZA3-late-fixes-of-messages-are-undone.md) | Four late fixes of messages broke promises on real hosts, and are undone | fixed |
| [ZH2](ZH2-silent-rtu-takes-a-feeder-out-of-the-order.md) | An RTU that was silent after an order's close took that feeder out of the rotation | fixed |
| [ZH1](ZH1-seen-close-is-lost-with-the-state.md) | An order tripped a feeder that a crew had been seen to close, once its gateway had lost its state | fixed |
| [ZK1](ZK1-report-among-missed-steps-joins-turns.md) | A dispatcher's host that had been down still booked a wrong share | fixed |
| [WG1](WG1-rotation-relieves-a-feeder-that-cannot-close.md) | A rotation relieved a feeder whose gateway's disk or meter had failed | fixed |
| [WG2](WG2-shed-by-hand-exits-0-beside-an-old-file.md) | A shed by hand exited with 0, though an old file left a feeder of its stage closed | fixed |
| [WG3](WG3-gateway-with-no-row-closes-by-its-old-file.md) | A gateway that had lost its last row closed by its old file | fixed |
| [WG4](WG4-renamed-feeder-with-an-inverted-contact-reads-closed.md) | A shed feeder that was renamed, and whose contact was inverted, read closed | fixed |
| [WG5](WG5-half-dead-outstation-holds-up-its-neighbour.md) | A half-dead DNP3 outstation held up its neighbour | partly fixed |
| [WG6](WG6-breaker-with-no-contact-is-not-shed-in-silence.md) | A breaker with no contact stayed closed in a sag, and nothing paged | fixed |
| [WG7](WG7-slow-clock-stops-a-sags-trip.md) | A gateway whose clock was slow never tripped in a sag | fixed |
| [WG8](WG8-acknowledge-hides-the-next-close-onto-a-fault.md) | An acknowledgement hid the next close onto a fault | fixed |
| [WG9](WG9-close-onto-a-fault-exits-0.md) | `qmesh close` exited with 0 after protection had opened the breaker again | fixed |
| [WG10](WG10-stop-on-a-hung-disk-ends-all-trips.md) | A stop on a hung disk ended all tripping, and not the process | fixed |
| [ZG5](ZG5-rotation-trips-a-feeder-that-cannot-close.md) | A rotation tripped a feeder whose gateway had long been unable to close | fixed |
| [ZG6](ZG6-stop-during-a-hung-fsync-ends-all-trips.md) | A stop during a hung fsync ended all tripping, and not the process | fixed |
| [ZF24](ZF24-stand-down-is-blamed-after-the-resume.md) | A feeder said that its gateway stood down after the resume | fixed |
| [ZF25](ZF25-hung-disk-is-called-a-lock.md) | A disk that hung at the start was reported as a lock in /dev/null | fixed |
| [ZF26](ZF26-close-on-a-hung-disk-blames-the-voters.md) | A close that waited for a hung disk blamed the voters | fixed |
| [WG11](WG11-far-gateway-with-no-closer-takes-no-close.md) | A distant gateway whose file named no closer took no close by name | fixed |
| [LO1](LO1-prune-deleted-what-a-restored-archive-lacked.md) | `prune` deleted what a restored archive lacked | fixed |
| [LO2](LO2-replaced-keys-vouched-for-an-archive.md) | Replaced keys vouched for an archive that lacked tallies | fixed |
| [LO3](LO3-revocation-in-a-waiting-handover-stops-voting.md) | A revocation in a waiting handover stopped the voting, unrefused | fixed |
| [LO4](LO4-decisions-omitted-an-authority-of-the-given-manifest.md) | `decisions` omitted an authority of the given manifest | fixed |
| [LO5](LO5-deploy-published-a-refused-manifest-at-a-cut-off-host.md) | `deploy.yml` published a refused manifest at a cut-off host | fixed |
| [LO6](LO6-deploy-restarted-the-branch-that-was-being-left.md) | `deploy.yml` restarted the branch that was being left | fixed |
| [LO7](LO7-readmitted-voters-called-saved-slots-empty.md) | Readmitted voters called saved slots empty | fixed |
| [LO8](LO8-leaving-a-branch-gave-rights-back.md) | Leaving a branch gave back a right and a credential | fixed |
| [LO9](LO9-lost-file-was-written-again-without-its-tallies.md) | A lost file was written again without its tallies | fixed |
| [LO10](LO10-lists-began-at-a-returning-standbys-round.md) | Lists and new archives began at a returning standby's round | fixed |
| [LP1](LP1-revoking-a-dead-host-forgets-its-agents-order.md) | Revoking a dead host made its agent's order be forgotten | fixed |
| [LP2](LP2-copies-are-never-sent-again-after-a-cut.md) | A copy that missed its keepers was never sent again | fixed |
| [LP3](LP3-refused-proposal-lets-an-older-one-be-saved-last.md) | A third proposal let an older one be saved last | fixed |
| [LP4](LP4-restarted-opener-waits-for-a-dead-keeper.md) | After a quick restart, an opener waited for one dead keeper | fixed |
| [LP5](LP5-saved-id-is-called-passed-after-a-move.md) | After a move, a saved id was called passed | fixed |
| [LP6](LP6-copies-of-places-cost-rounds.md) | The copies of places cost rounds on full processors | fixed |
| [LT1](LT1-staged-prune-deletes-what-the-archive-has-lost.md) | The staged `prune` had a host of version 7 delete what the archive had lost | fixed |
| [LT2](LT2-harmless-revocation-is-refused-in-a-waiting-handover.md) | A harmless revocation was refused while a handover waited | fixed |
| [LT3](LT3-archive-is-called-incomplete-without-a-manifest.md) | A whole archive is called incomplete if a manifest in between is left out | fixed |
| [LT4](LT4-half-a-round-trip-is-halved-again.md) | A delay under "one way = RTT/2" was halved | fixed |
| [LW1](LW1-reserve-stays-closed-after-a-dead-line.md) | A reserve stayed closed after a dead line | fixed |
| [LW2](LW2-unwatched-close-counts-as-after-the-order.md) | A close that nobody saw was said to have come after the order | fixed |
| [LW3](LW3-crash-at-a-trip-sheds-one-too-many.md) | A gateway that crashes at a trip makes the order shed one feeder too many | partly fixed |
| [LW4](LW4-ended-marks-of-a-renamed-feeder-come-back.md) | A renamed feeder's ended marks came back at a blank desk | fixed |
| [LW5](LW5-sound-close-is-called-a-trip.md) | A sound close was called a trip by protection | fixed |
| [MV2](MV2-gap-vouches-for-an-old-message.md) | "open" followed "close" after a receiver had moved away and back | fixed |
| [MV4](MV4-deposit-follows-a-later-message.md) | After damage, a deposit put a message behind a later one | fixed |
| [ZM7](ZM7-place-of-a-lost-row-has-no-mark.md) | A message in the place of a lost row passed an earlier one, with no gap or mark | fixed |
| [ZM8](ZM8-restart-forgets-the-repeat-that-came-first.md) | A restart of the receiver's host made a gap of an acknowledged repeat | fixed |
| [MV5](MV5-deposit-passes-a-skipped-message.md) | A deposited message passed a skipped one, with no mark | fixed |
| [MV3](MV3-message-asked-for-again-goes-last.md) | A message that had lost its place came behind a later one | fixed |
| [OP1](OP1-order-is-forgotten-beyond-its-copies.md) | The order of proposals is forgotten where no copy of it is left | partly fixed |
| [OP2](OP2-order-of-named-slots-is-lost-with-a-disk.md) | The order of named slots was lost with a disk | fixed |
| [RV1](RV1-close-vote-is-never-won.md) | A close vote beside a silent agent could never be won | fixed |
| [RV5](RV5-closers-start-among-open-rounds.md) | Busy hosts with punctual timers start closers among open rounds | open |
| [RV20](RV20-second-resume-ends-a-new-order.md) | A second resume ended the order that had followed the first | fixed |
| [RV21](RV21-second-try-of-a-passed-proposal-is-saved.md) | Of two tries of a passed proposal, the second was saved | fixed |
| [RV22](RV22-urgent-shed-is-undone-by-an-earlier-restore.md) | An urgent shed was followed by the restore that it had passed | fixed |
| [RV23](RV23-conviction-and-a-reboot-stop-voting.md) | A conviction and a reboot stopped all rounds while a handover waited | fixed |
| [RV24](RV24-rotated-culprit-is-awaited-as-a-referee.md) | A voter that was convicted under its next key was still awaited as a referee | fixed |
| [RV26](RV26-dead-closer-fills-the-limit-unnamed.md) | A dead closer's feeders filled the limit, and nothing named it | fixed |
| [IL2](IL2-close-votes-are-just-late.md) | Close votes were late by a few hundredths of a second | partly fixed |
| [SN1](SN1-relay-passes-only-soundings.md) | A relay that passes only soundings costs a swamped opener rounds | open |
| [SN2](SN2-standby-keeps-a-refused-proposers-claim.md) | A standby kept a refused proposer's claim, and the slot stayed empty | fixed |
| [SN3](SN3-authority-starves-in-a-lasting-overload.md) | An authority can starve in a lasting overload | open |
| [WC2](WC2-passed-proposal-is-saved-after-its-keepers-change.md) | A passed proposal was saved after its keepers had changed | fixed |
| [WO1](WO1-switch-from-version-7-reorders-proposals.md) | The switch from version 7 saved waiting proposals out of order | partly fixed |
| [WR1](WR1-decide-calls-a-saved-id-overtaken.md) | `Decide` called a saved id overtaken | fixed |
| [WR2](WR2-same-text-passes-for-a-repeat.md) | A dead program's message followed its successor's, since the same text had once been sent back | fixed |
| [WR2b](WR2b-tunnel-to-the-local-socket-reorders.md) | A tunnel to the local socket lets a dead program's message follow its successor's | open |
| [WC1](WC1-id-is-saved-again-beside-a-restored-voter.md) | After a forced handover beside a restored voter, an id was saved twice | fixed |
| [WC3](WC3-follower-is-not-told-of-stranded-slots.md) | A follower was never told of stranded slots, which may hold tallies | fixed |
| [WC4](WC4-lost-ids-are-free-after-pruning-and-a-move.md) | Ids of lost history were saved again after pruning and an ordinary move | fixed |
| [WC5](WC5-cut-off-opener-misses-what-its-standby-saved.md) | An opener that was cut off acted as if it had missed no round | partly fixed |
| [WC6](WC6-undated-ids-are-refused-after-disks-and-handovers.md) | Undated ids are refused after one voter's disks change among handovers | fixed |
| [WY1](WY1-voters-time-lets-an-expired-close-go.md) | The voters' time let an expired close go | fixed |
| [WY2](WY2-restart-with-a-wrong-clock-strands-a-feeder.md) | A restart of a gateway whose clock is fast strands what is shed | open |
| [WY3](WY3-inherited-hold-outlasts-a-close.md) | An inherited hold outlasted a close from SCADA | fixed |
| [WY4](WY4-close-is-called-done-too-soon.md) | A close by name was called done before it had been seen to hold | fixed |
| [ZO1](ZO1-repeat-of-a-saved-id-passes-a-new-one.md) | The repeat of a saved id made a new proposal `aborted` | fixed |
| [ZL1](ZL1-slow-disk-holds-up-a-dispatchers-trip.md) | A slow disk holds up a dispatcher's trip | open |
| [ZO2](ZO2-revocation-before-an-override-frees-an-id.md) | An id was saved twice if the revocations came before the override | fixed |
| [ZA1](ZA1-dead-host-leaves-status-for-a-second.md) | A dead host leaves `status` for a second when its neighbours come back | open |
| [ZA2](ZA2-archive-misses-an-added-authority.md) | `archive` exited with 0 and left out an authority that was added while it ran | fixed |
| [ZQ1](ZQ1-readmitted-quorum-calls-a-saved-slot-empty.md) | A readmitted quorum called a saved slot empty | fixed |
| [ZQ2](ZQ2-passed-id-gets-no-answer-after-a-handover.md) | After a handover, a passed id never got `aborted` | fixed |
