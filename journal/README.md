# Journal

Each file records a design decision: the problem, the options with their numbers, the wrong guesses, and the choice. Its figures are of the commits that it names.
The [manual](../README.md#manual) says what the product does today. Where a design has been replaced, its file's first line says by what.
The commits between d3151040 and version 7 were squashed. Their ids only tell builds apart, and a patch for one may need fitting.

[Bugs](bugs/README.md) has a file for each bug: who found it, its cause, its fix and its test.

## Rounds

| Question | Answer | Earlier designs |
| --- | --- | --- |
| What may a tally say when votes are missing? | [verdicts](verdicts.md) | |
| How does an amount's record stay small? | [amounts](amounts.md) | |
| When does an opener stop waiting for ballots? | [close-votes](close-votes.md) | |
| What keeps one agent's proposals in order? | [order-of-proposals](order-of-proposals.md) | |
| Why do uneven voters need only three trips? | [three-trips](three-trips.md) | |
| What becomes of a round that is just late? | [overtime](overtime.md) | |
| Why sums of BLS signatures, and when are they checked? | [certificates](certificates.md), [round-pairings](round-pairings.md) | |
| What do an opener and a voter cost? | [round-ends](round-ends.md) | |
| How are seat keys kept safe, without a C compiler? | [seat-keys](seat-keys.md), [without-cgo](without-cgo.md) | |
| Who finishes an overdue slot, and at what cost? | [round-closing](round-closing.md), [closing-share](closing-share.md) | |
| What if a voter is convicted in mid-round? | [spare-ballots](spare-ballots.md) | |
| Who opens a slot? | [claims](claims.md) | |
| Whose word does a restarted voter need? | [referees](referees.md) | |
| What if a rogue takes a motion's id? | [taken-ids](taken-ids.md), [unprovable-history](unprovable-history.md) | |
| How does an electorate hand over? | [term-boundaries](term-boundaries.md), [signed-readiness](signed-readiness.md), [round-handover](round-handover.md), [waits-of-terms](waits-of-terms.md) | |
| Which limits of rounds can be lifted? | [what-rounds-cannot-have](what-rounds-cannot-have.md) | |
| What could one faulty host do between the parts? | [one-faulty-host](one-faulty-host.md) | |
| What may a peer's packet cost, and change? | [handlers](handlers.md) | |

## The path of a vote

| Question | Answer | Earlier designs |
| --- | --- | --- |
| What does the manifest say of links, regions and suspects? | [lines-in-the-manifest](lines-in-the-manifest.md) | |
| How can slow hosts afford floods, with every proof kept? | [dockets](dockets.md), [ahead](ahead.md), [attacks-on-dockets](attacks-on-dockets.md) | [waybills](waybills.md), [sign-later](sign-later.md) |
| How does a round keep to its region? | [scopes](scopes.md), [storms](storms.md), [regions-played-again](regions-played-again.md) | |
| How do paths and shares go by a link's rate? | [declared-lines](declared-lines.md) | |
| What did second readers find in version 7? | [closing-and-intake](second-reading-closing-and-intake.md), [dockets](second-reading-dockets.md), [gateway](second-reading-gateway.md), [rounds](second-reading-rounds.md), [scopes](second-reading-scopes.md), [suspects-and-lines](second-reading-suspects-and-lines.md), [directives-tested](directives-tested.md), [faults-of-version-6](faults-of-version-6.md) | |
| What do 800 slow hosts on many machines show? | [full-size-runs](full-size-runs.md), [timing-the-fixes](timing-the-fixes.md) | |
| How does a reply get past a relay that drops it? | [two-ways](two-ways.md) | [reply-routes](reply-routes.md), [scouts](scouts.md), [tree-and-flood](tree-and-flood.md), [held-floods](held-floods.md), [routes-before-floods](routes-before-floods.md) |
| How is a flood of replies made cheap? | [junction-flood](junction-flood.md), [flood-bytes](flood-bytes.md) | [signature-batches](signature-batches.md) |
| Why may a reply wait at a relay? | [reply-hold](reply-hold.md) | |
| What keeps a busy junction from falling behind? | [threads](threads.md) | |
| What may stand before a vote on a host with two slow cores, and how does the lab emulate those? | [two-cores](two-cores.md) | |
| What keeps a calm round from the prototype's speed? | [calm-rounds](calm-rounds.md) | |
| Where does a round's CPU go? | [vote-path-costs](vote-path-costs.md), [fixed-costs](fixed-costs.md) | |
| How do trees get round a fixed set of droppers? | [inquests](inquests.md) | |
| What fills a slow hub, and why did it miss rounds? | [hub-time](hub-time.md), [hub-costs](hub-costs.md), [slow-hosts-at-full-size](slow-hosts-at-full-size.md) | |
| Can a hop be made cheap? | [cheaper-hops](cheaper-hops.md) | |
| Where do the time and the CPU go at full size? | [where-the-time-goes](where-the-time-goes.md) | |

## Relaying and load

| Question | Answer | Earlier designs |
| --- | --- | --- |
| How is a relay that changes a packet caught? | [forged-relays](forged-relays.md) | |
| What does a death at the peak cost? | [peaks](peaks.md) | |
| What does an attack make hosts spend beside votes? | [floods-under-attack](floods-under-attack.md) | |
| How is a full link shared? | [fair-queues](fair-queues.md), [slow-links](slow-links.md) | |
| When does a busy host send its frames? | [bulk-tick](bulk-tick.md) | [flush-pacing](flush-pacing.md) |
| What does a wake-up cost? | [wake-ups](wake-ups.md) | |
| What gives way when CPU is short? | [budget](budget.md), [sparing-cuts](sparing-cuts.md), [late-openings](late-openings.md), [held-replies](held-replies.md), [overload](overload.md), [mail-overload](mail-overload.md), [mail-slices](mail-slices.md) | [admission](admission.md) |
| Why did a day with no intruder cost as much as an attack? | [ordinary-day](ordinary-day.md) | |
| Which library signs frames? | [ed25519-library](ed25519-library.md) | |
| How does an overloaded mesh learn that an attack is over? | [soundings](soundings.md) | |
| What may catching up cost? | [catching-up](catching-up.md) | |
| How does background work keep out of the rounds' way? | [background](background.md) | |
| What does an idle host send? | [idle-traffic](idle-traffic.md) | |
| How is a neighbour dialled? | [dialling](dialling.md) | |

## Messages

| Question | Answer | Earlier designs |
| --- | --- | --- |
| How does a message outlive any one disk? | [mail-durability](mail-durability.md), [mail-ahead](mail-ahead.md) | |
| How do order and expiry hold across restores and new keys? | [mail-lives](mail-lives.md), [mail-order](mail-order.md) | [waiting-messages-at-rotation-and-restore](waiting-messages-at-rotation-and-restore.md) |
| Which clock ends a message after a restart, and what can no host know? | [mail-limits](mail-limits.md) | |
| What becomes of a call whose caller has gone? | [abandoned-calls](abandoned-calls.md) | |
| When does a former host's word on a lost message count? | [mail-counterfoils](mail-counterfoils.md) | |
| What happens when a table is full? | [mail-tables](mail-tables.md) | |
| How fast may a host send, and when does it refuse? | [mail-credit](mail-credit.md), [mail-queues](mail-queues.md), [mail-thin-lines](mail-thin-lines.md), [links-checked](links-checked.md) | [mail-congestion](mail-congestion.md), [mail-admission](mail-admission.md), [mail-saturation](mail-saturation.md) |
| How does a flow find an honest path? | [mail-credit](mail-credit.md), [mail-paths](mail-paths.md), [searches](searches.md), [search-storm](search-storm.md) | |
| Where does a message's CPU go? | [mail-slices](mail-slices.md), [mail-tick](mail-tick.md), [mail-pipe](mail-pipe.md), [mail-at-hubs](mail-at-hubs.md) | [mail-costs](mail-costs.md) |
| Why did an ordinary day give up messages? | [mail-ordinary-day](mail-ordinary-day.md) | |
| What if a record does not parse? | [mail-records](mail-records.md) | |
| Can a consumed message still be read? | [mail-secrets](mail-secrets.md) | |

## Proofs and restarts

| Question | Answer |
| --- | --- |
| Who audits a log, and how much of it? | [auditing](auditing.md) |
| How do proofs spread, and who pays? | [gossip](gossip.md), [vouches](vouches.md) |
| Why does a check have three answers? | [verdicts-of-checks](verdicts-of-checks.md) |
| What outlasts a restart, and what a new key? | [guilt-and-keys](guilt-and-keys.md) |
| How is a restart told from a twin? | [incarnations](incarnations.md) |
| What may a host do that has lost its data? | [blank-hosts](blank-hosts.md), [vouchers](vouchers.md) | |

## What is kept

| Question | Answer |
| --- | --- |
| Why a write-ahead log in front of bbolt? | [store](store.md) |
| What does a damaged, full or dead disk do? | [store-damage](store-damage.md), [store-space](store-space.md) |
| When may a tally be deleted? | [pruning](pruning.md), [shares](shares.md) |
| How is an archive shown to be whole? | [archives](archives.md) |
| When is a slot empty for good? | [empty-slots](empty-slots.md) |
| What does a manifest hold, so that its format need not change again? | [format-3](format-3.md) |
| Who judges a manifest, and when? | [one-door](one-door.md) |
| How do manifests travel, and stay cheap with age? | [manifests-on-links](manifests-on-links.md), [manifest-history](manifest-history.md) |

## Agents and operators

| Question | Answer | Earlier designs |
| --- | --- | --- |
| How do many agents share one host's API? | [api-session](api-session.md), [api-shares](api-shares.md) | |
| What does a follower's cursor hold? | [api-cursors](api-cursors.md), [what-a-cursor-is-owed](what-a-cursor-is-owed.md) | |
| How is each order acted on once? | [actuator](actuator.md), [gateway-outputs](gateway-outputs.md), [late-and-repeated](late-and-repeated.md) | [gateway](gateway.md) |
| What does a spreadsheet make of the list of decisions? | [spreadsheets](spreadsheets.md) | |
| How can any host tell of the whole mesh? | [watching](watching.md), [partial-views](partial-views.md) | |
| When does a voter count as spare? | [settling-hosts](settling-hosts.md) | |
| How long does a far reader wait? | [waits-by-the-line](waits-by-the-line.md) | |
| How are suspects found, and shown? | [suspects](suspects.md) | |
| When is a host ready? | [readiness](readiness.md) | |
| What may `plan` claim? | [planning](planning.md), [sizing](sizing.md), [sizing-background](sizing-background.md), [pricing-links](pricing-links.md) | |
| How does a dispatcher's order run, and what bounds a stolen one? | [dispatch](dispatch.md) | |
| What may a restore close? | [switching](switching.md), [closes](closes.md) | |
| Whose move may the mesh undo, and what does a wrong clock stop? | [five-rules](five-rules.md) | |
| When does a feeder count as off? | [off-until-seen-closed](off-until-seen-closed.md) | |
| Which keys must guard a close? | [guards](guards.md) | |
| How do a stand-down and a spared feeder outlast an order? | [directives](directives.md), [resumes-name-their-stand-downs](resumes-name-their-stand-downs.md) | |
| How does a program in another language act? | [orders-for-any-language](orders-for-any-language.md) | |
| How does a large site shed over a long line? | [large-sites](large-sites.md) | |
| How does one breaker serve a rotation and the automatic shed? | [gateway-steps](gateway-steps.md) | |
| How does the gateway live with slow and faulty devices? | [devices](devices.md) | |
| Why our own DNP3, and what is a fresh reading in it? | [dnp3](dnp3.md) | |
| What belongs in the manual, and in which words? | [manual](manual.md) | |
| Which promises did version 7 narrow, and what became of each? | [narrowed-promises](narrowed-promises.md) | |

## Testing

| Question | Answer |
| --- | --- |
| What does the simulator try? | [simulator](simulator.md), [simulator-widening](simulator-widening.md) |
| What does the lab hold the mesh to? | [lab-judgement](lab-judgement.md), [drawn-scenarios](drawn-scenarios.md) |
| How does the lab run at full size? | [lab-machines](lab-machines.md), [lab-records](lab-records.md), [link-emulator](link-emulator.md), [slow-time](slow-time.md), [packet-loss](packet-loss.md), [three-thousand-played](three-thousand-played.md) |
| What does the outside check cover? | [outside-check](outside-check.md), [outside-check-5](outside-check-5.md), [outside-check-7](outside-check-7.md), [outside-check-8](outside-check-8.md), [last-fixes-checked](last-fixes-checked.md) |
| What does CI judge, and on which clock? | [ci](ci.md), [on eight cores](ci-on-eight-cores.md) |
| How does a fleet change its release? | [upgrading](upgrading.md) |
| Which warnings became defaults? | [defaults](defaults.md) |
| What did an intruder tip? | [incident](incident.md) |
| How is an upgrade tested? | [upgrade-test](upgrade-test.md) |
| Which tests were changed after they failed, and why? | [changed-tests](changed-tests.md), [steady-tests](steady-tests.md), [tests-without-their-fixes](tests-without-their-fixes.md) |
| Which limits hold, by a second reading? | [limits](limits.md) |

## Figures of earlier commits

| Question | Answer |
| --- | --- |
| How fast was the first whole system? | [baseline](baseline.md) |
| How fast was version 1? | [version-1-figures](version-1-figures.md), [call-timings](call-timings.md) |
| How fast was version 2, and how did it compare with version 1? | [version-2-figures](version-2-figures.md), [version-3-and-4-figures](version-3-and-4-figures.md), [against-version-1](against-version-1.md) |
| How does version 3 compare with it? | [against-version-2](against-version-2.md) |
| What grows with the mesh? | [growth](growth.md) |
