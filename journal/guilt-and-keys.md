# What a host knows of a peer belongs to the key

## New keys

A quarantined host that restarted four times, and was then readmitted, opened rounds for 111 s without the proofs: it had inherited its last key's
debt for summaries. Its witnesses also ignored it if the last key's clock had been ahead, and the history's replay window would have done the same.

Tables could be indexed by key, but every lookup would then read the manifest, and old entries would stay. Comparing a stored key at each use was already done in
one place and forgotten in the rest. So `core.PerKey` makes a table from which an entry goes with its key. Suspicion of paths is left by host: it
is about links and machines too, and it fades in two minutes.

## Readmission

Any new key used to end a quarantine, and an intruder can answer a routine rotation with one. We first had `manifest publish` refuse such a manifest unless asked.
That guarded one door of several: given the signed file, the intruder spread it itself, voted again, and `status` exited with 0.

| Option | Why not |
| --- | --- |
| The host that is given the manifest refuses, unless asked | Tried, as above |
| Guilt follows a rotation unless the manifest says "readmit" | Whoever steals a retired key could then convict its honest successor |
| The same, if the proof's vouch is as of a manifest before the rotation | The thief's accomplice chooses that number. A test plants this rule, and every host then quarantines the honest key |
| Hosts refuse such a manifest from their neighbours | They learn of proofs at different times, so they would split over which manifest holds |
| Hosts refuse it from quarantined neighbours only | Any colluder without a proof against it passes it on |
| The draft refuses | The office is offline, and knows no proofs |
| Tell a rotation's request from a fresh one | The intruder writes the request. So the two look alike, and readmission needs a flag that version 2 did not |
| The manifest lists rotations, and a host that held the proof before it heard of the rotation keeps the quarantine | Tried. A host that had missed a rotation, and was shown a proof by the thief of the retired key, shut the honest successor out |
| The same, but only if it held the proof before the manifest's own date | Chosen |

The manifest lists rotations and not readmissions, so one without the list keeps its bytes and its meaning. Each entry is carried forward until a readmission, so the newest manifest is enough.
Each host stores its newest manifest's number with each proof, which covers manifests that are installed while it is stopped.

The new key is not convicted: voters refuse a tally only for a key with a proof against it. So hosts that differ over this quarantine stall no round.

Whose word: the operator's for the readmission and the date, and each host's own memory and clock for what came first. A host with an old or empty disk, or one that was cut off from the offence until the draft, only raises the alarm,
and as an opener would count a ballot that reached it. Taking a neighbour's word there would let one liar with old keys turn it against honest hosts.

### Why hosts cannot all agree on it

Take two histories. In one, a cheat forks its log, and answers the next rotation with a key of its own. In the other, an honest host rotates, and a thief then signs the same fork with the retired key.
The manifests and the proofs are the same bytes, since the office is offline and a proof rests on no clock. So no function of those two sets keeps the cheat out and the honest host in.
Nor does any host's word, or any quorum's: no honest host may be quarantined however many are compromised.

A host with an empty disk has only those sets, so it must let both in, and raise the alarm. The others could agree with it only by letting the cheat in too, which makes any rotation a readmission, or by refusing the manifest,
with which a thief could hold a host to an old one. So the alarm is the same everywhere, and comes from the two sets alone; who is kept out meanwhile is not.

The date is not airtight either. A host that has missed the rotation, and whose clock reads earlier than the manifest's date when the thief reaches it, cannot tell the two histories apart, and keeps the honest successor out.
It does so alone, convicts no key, and says that the host awaits readmission. A cheat that is first proved between the draft and its publication is kept out nowhere.

A proof that is found only after the key has gone raises a warning in `status`. Each proof carries the manifest as of which it was first found true, and that
is now stored, or a host with an empty disk would take every old proof for a late one. The first voucher chooses that number, but it matters only after a readmission: until then the warning stands whatever it is.

A host whose key a manifest ended used to run on for half a second, and its blocks under that manifest made its own log read as damaged. Its loop now ends at once,
and only the links stay, to hand the manifest on.

## A fork that ends

Neighbours compared only the latest head, and dropped all they held at a new incarnation. So a fork of 2 s followed by a restart escaped 10 times of 10. Resetting one link and
going on with the other branch escaped too. In both, no later head rests on the branch.

The window of spans now runs across incarnations, under the same bound. The last header of each run of frames goes to all partners as soon as the next run begins. Waiting for the
next visit would let a burst of restarts push it out. The last eight ride with every head for two minutes, so the searches around a dropper carry them too.
Of two overlapping runs, the one that ends lower is always covered by the other, so the ends are enough.

Each of 40 seeds is proved within 10 s for five endings: a restart, 20 restarts, a reset, 20 resets, and a restart with a dropper on the shortest way.

A second reading found three more ways out, each shown by a test:

| The forker | Why it escaped | Now |
| --- | --- | --- |
| pushes 1,024 frames at one neighbour before the other's head arrives | The window counted frames | It holds 128 s, in spans of 64 blocks at about 36 bytes a block. Each block is charged to the link, which bounds that to 23 MB |
| has a relay drop one partner's heads, and carry the other's | The one that heard nothing searched, and the answer came back through that relay | The last search is answered with a flood, after about a minute |
| does that, and reconnects 20 times | Its end was pushed out before a search | The heads then also go by three detours |

We did not acknowledge each head, which would double the packets on a quiet mesh. What is left is the bound on ends: over eight in two minutes, with a dropper on each detour that is drawn.
A partner that is out of reach for over two minutes, or a neighbour that itself restarts, may also have nothing left to compare.

Two runs that share no height cannot be proved by any format. Each pair of headers could be an honest host's whose blocks in between were lost, and a lost log is never guilt. Only the host can supply
the steps between, and it can refuse. The neighbour that is shown the lower run suspects it, by the rule below.

## A checkpoint from far ahead

A witness sampled only checkpoints later than all that it held. A colluding neighbour showed it one that the host had signed at height 2^30: 0 challenges in the next minute, against 9.

| Option | Why not |
| --- | --- |
| Challenge at every new checkpoint | A host gives each block once and in order, so a liar's old checkpoints would make an honest host suspect |
| A cursor for each reporter | The same, with old checkpoints in rising order. And a relay can forge the reporter's name |
| Challenge, but excuse silence about old blocks | The cheat then keeps silent, at no cost |
| Only the host's own answers move the cursor | Tried. The cheat built a run of blocks far ahead, answered for those, and was never asked again |
| No cursor: ask at every checkpoint, and number the challenges | Chosen |

The cause was that a host gave blocks only in rising order, so that a relay could not repeat a challenge. A number in the challenge does that, and lets a witness ask for any block.
After a far run, 132 blocks a minute were replayed on a ring of eight against the usual 215; the test now wants nine tenths. A checkpoint under a made-up incarnation shuts the running one out, like any other statement.

Silence about a block before the host's latest answer is not held against it, or a liar's old checkpoints would make an honest host suspect. A sound reporter knows better, so the witness shows it that answer's header.
An answer to the reporter's next spot check comes in a frame built after the question, and an honest host's frame is then past every header that it had signed. One that is not leaves the check unmet.
So a host with a far run is replayed or refuses, like any other, and is suspect to each honest neighbour either way.

Whose word: the host's own signatures, and what each neighbour sees on its own link. A reporter's word moves nothing.

## Keys that look alike

Proofs were held and compared by the first 16 bytes of the culprit's key. Whoever holds the key A also holds -A, which differs in its last bit alone. Once one was convicted, every proof against the other was dropped as a repeat.
A hash would have left a search of 2^64 for a pair. The whole key costs 16 more bytes in an offer.

## One busy link

Neighbours share a host's spot checks, but only those whose frames held traffic took their share. With one busy link of three, that was 2 blocks a second and not 6, and a host that falsified
a fifth of its blocks lasted 10 s in 3 runs of 400. Guessing from partners' heads who is idle changed nothing, since audits give them fresh frames too. A neighbour now also checks when
the chain has run a checkpoint's length, for all the time since its last check: 0 runs of 400.

## No overload signal

Audits put off their searches, and reported no silence, while the host was behind. They now keep to their fixed share whatever the load: two searches, and then one in 15 s.
The effect on an overloaded mesh has not been measured.
