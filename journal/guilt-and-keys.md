# What a host knows of a peer belongs to the key

## New keys

A quarantined host that restarted four times, and was then readmitted, opened rounds for 111 s without the proofs: it had inherited its last key's
debt for summaries. Its witnesses also ignored it if the last key's clock had been ahead, and the history's replay window would have done the same.

Tables could be indexed by key, but every lookup would then read the manifest, and old entries would stay. Comparing a stored key at each use was already done in
one place and forgotten in the rest. So `core.PerKey` makes a table from which an entry goes with its key. Suspicion of paths is left by host: it
is about links and machines too, and it fades in two minutes.

## Readmission

Any new key ends a quarantine, and an intruder can answer a routine rotation with one.

| Option | Why not |
| --- | --- |
| Guilt follows a rotation unless the manifest says "readmit" | Whoever steals a retired key could then convict its honest successor |
| Hosts refuse such a manifest from their neighbours | They learn of proofs at different times, so they would split over which manifest holds |
| The draft refuses | The office is offline, and knows no proofs |
| Tell a rotation's request from a fresh one | The intruder writes the request |
| The host that is given the manifest refuses, unless asked | Chosen |

Whose word: the operator's, checked against the proofs of the one host that it publishes at. If that host lies, is cut off or has just lost its disk, or if the signed file reaches
the intruder some other way, the quarantine ends unasked. The old proof stays on view, and the review names each new key before anyone signs.

A proof that is found only after the key has gone raises a warning in `status`. Each proof carries the manifest as of which it was first found true, and that
is now stored, or a host with an empty disk would take every old proof for a late one. The first voucher chooses that number, so a liar can mute the warning, or raise it for a key that really offended.

A host whose key a manifest ended used to run on for half a second, and its blocks under that manifest made its own log read as damaged. Its loop now ends at once,
and only the links stay, to hand the manifest on.

## A fork that ends

Neighbours compared only the latest head, and dropped all they held at a new incarnation. So a fork of 2 s followed by a restart escaped 10 times of 10. Resetting one link and
going on with the other branch escaped too. In both, no later head rests on the branch.

The window of spans now runs across incarnations, under the same bound. The last header of each run of frames goes to all partners as soon as the next run begins. Waiting for the
next visit would let a burst of restarts push it out. The last eight ride with every head for two minutes, so the searches around a dropper carry them too.
Of two overlapping runs, the one that ends lower is always covered by the other, so the ends are enough.

Each of 40 seeds is proved within 10 s for five endings: a restart, 20 restarts, a reset, 20 resets, and a restart with a dropper on the shortest way.

A forker that pushes over 512 frames at one neighbour before the other's head arrives still empties that window. That was so before, and is not closed.

## No overload signal

Audits put off their searches, and reported no silence, while the host was behind. They now keep to their fixed share whatever the load: two searches, and then one in 15 s.
The effect on an overloaded mesh has not been measured.
