# What may a host do that has lost its data?

**Problem.** An empty store has forgotten two things that no signature brings back: who is quarantined ([QE3](bugs/QE3-lost-data-frees-a-confined-culprit.md)), and which credentials were replaced ([KS4](bugs/KS4-restored-key-file.md)).
A culprit that is the host's only neighbour brings no proof against itself.

**Choice.** The store notes that it began empty, and keeps that note across restarts until others have answered (`core.Blank`).

| It waits for | Meanwhile it does not |
| --- | --- |
| every neighbour's copy of its replacements, or the word that there is none | take a credential, but for status, readiness and metrics |
| the word of over a third of the hosts, 2 to 8 of them, signed under its nonce, that they hold no proof that it lacks; or that of a quorum which it completes | vote, or hand an agent another host's message |

It asks its neighbours, then the neighbours of those that have answered, so each question follows a path that works. Later tries also ask two hosts at random.
A blank host asks each second, and also beyond a culprit that still relays. By chance alone, one with three witnesses on its side of a culprit took 10.5 s, and now takes 71 ms.
Every start asks, so a restored disk mends too, but only a blank one waits.

| Option | Result |
| --- | --- |
| Over a third of all hosts, with no cap | Not built. A first start of 2,000 hosts would cost 1.3 million signatures. With the cap, 8 colluders around one blank host can still keep a proof from it |
| Close the message channels while blank | Built. It also stopped sending, which is harmless, and broke 2 tests of the mailbox. Only delivery waits now |
| Wait at every empty store, the first start included | Built. 17 of the API's tests failed, nearly all because they bring up a part of a new network, as anyone does who commissions one |
| A file `unstarted`, made with the key and deleted by the first start | Taken. A first start waits for no credentials, and under the first manifest for no proofs. A backup from before the first start brings the file back, and that host then only asks, like a restored one |

**Cost.** Up to 16 questions and signed answers for each start. In a mesh of three, a host with a new disk gets no message while one of the others is down.
