# Seat keys: timing, and keys that cancel

Signing is in constant time again: see [KS6](bugs/KS6-seat-keys-in-variable-time.md).

## Signing

**Problem.** gnark-crypto multiplies in variable time. We split each key into a random factor of 63 bits and the rest, and thought that
enough. But whoever reads the long factor from one trace finds the short one from the public key, in about 2³² steps. That was found by reading, and no attack was run.

One core of a shared AMD EPYC, in µs, the median of three runs:

| Option | Hash | Multiply and encode | Sum | Verdict |
| --- | --: | --: | --: | --- |
| A mask of 63 bits | 95 | 125 | 220 | the fault |
| **A mask of full width** | 95 | 203 | 298 | Chosen in the end |
| circl, on gnark-crypto's hash | 95 | 110 + 188 + 20 | 413 | circl checks the subgroup of each point that it is handed |
| circl, with its own hash | 115 | 188 + 20 | 323 | Chosen first (eae5f33) |
| blst | | | | Needs cgo ([without-cgo.md](without-cgo.md)) |
| A ladder of our own | | | | Not built. gnark-crypto's field additions branch, so it would need a field of our own too |

On a quiet core, constant time cost only 25 µs more than the wide mask, so we took it. That was the wrong place to measure. On busy cores circl's portable field code took 530 µs, and the
wide mask 285. At full size, signing was 11% of a host's CPU, all of it on a round's path, and `floor-calm` took 14% more CPU than at 703455c.

So each signature now splits its key into two factors, each uniform over the field (78cfdf7). The time of a signature then says nothing about the key, which is all that a neighbour can see.
A program on the same core that reads *both* factors from one trace would have the key. Constant time would stop that too, so a host should not share its machine with untrusted programs.
We did not measure timing leaks. The test against blst shows that keys and signatures are unchanged.

## A cheaper share, still in constant time

**Problem.** With constant time back, shares were 9.3% of a calm host at full size, and a third of that was the hash. A digest is public, so its hash needs no constant time.

µs for a share of a new digest, on one core of a busy AMD EPYC. The options took 300 turns, and the figures are the 5th and the 33rd percentile.

| Option | Best | Usual | Verdict |
| --- | --: | --: | --- |
| circl hashes, and the point is copied to gnark-crypto for the checks | 332 | 488 | as it was |
| gnark-crypto hashes, and circl imports the point with `SetBytes` | 363 | 520 | It checks the subgroup, in which a hash lies by construction |
| **gnark-crypto hashes, and the coordinates are put into circl's point** | 265 | 384 | Chosen |
| circl 1.7.0 | | | Its code for this curve is that of 1.6.5 |
| gnark-crypto 0.22 and 0.23 | | | Neither promises constant time. 0.23 spares the hash one isogeny, and needs Go 1.27 |
| blst, in builds with cgo | | | Releases have no cgo and the lab has, so only the lab would get faster |
| Half the doublings, by the curve's endomorphism | | | A third fewer field operations by count, but a ladder of our own |

circl's fields are private, so the chosen way takes one `unsafe` conversion. A test holds our layout against circl's, another compares the point with circl's own hash, and the test against blst compares the shares.
The point is checked to be on the curve before the key meets it.

**What is left.** The hash takes 78 µs. The multiplication and its last inversion take 187 in portable Go. The inversion must stay in constant time too, since a product's projective form tells of its factor.

## Combs

**Idea.** Only the key is secret. So gnark-crypto makes 16 multiples of the public hash, in variable time, and the curve's endomorphism gives 16 more for one multiplication each.
What meets the key is then 32 doublings and 64 additions of circl's, where its own routine takes 256 and 78. At first the last inversion was of z times a fresh uniform number, in variable time.

| µs, on a busy core | Before | Combs |
| --- | --: | --: |
| The public multiples | | 31 |
| The part with the key | 165 | 76 |
| The inversion | 22 | 8 |
| A whole share with its hash, the best of eight runs in turn | 212 | 146 |

**The trade.** No field or curve formula is ours, but the ladder is: about 60 lines that split the key, pick entries and add. The project prefers libraries, and the table above had turned a ladder down.
We took it because shares are on every round's path, three times. One test compares 1,500 keys with circl's own routine, edge cases among them. Another pins the calls and indices of those lines, and allows no branch.

**Would a library call do?** We asked again, with 3,000 turns on a busy core:

| µs a share, with its hash | 5th percentile | Median |
| --- | --: | --: |
| circl alone | 393 | 449 |
| gnark-crypto's hash, given to circl by `SetBytes` | 471 | 535 |
| **Combs, and circl's own inversion** | 254 | 283 |

circl alone would cost a voter in 15 electorates 7 ms more a period, or 37 on a slow host. So the combs stay. The masked inversion went, at a price of about 14 µs: it was the only place where a value that the key
had shaped met code of variable time, and it took four of the six `unsafe` conversions. The other two only view a point's memory. A change of its size stops the build, and any other change fails two tests.

**Is it constant?** The amd64 code of the three functions branches only on loop counters, a slice's length and the stack's room. We also timed 100,000 multiplications with their encoding, each drawn at random
from a fixed key and fresh ones, and took Welch's t of the quickest half and of the quickest nine tenths:

| | t |
| --- | --- |
| Combs, the key 1 | -0.4, -1.0 |
| Combs, an ordinary key | 0.7, 1.0 |
| gnark-crypto, that key, to show that the test can tell | -244, -152 |

That bounds a difference of the means at about 0.3 µs of 90, on one processor. It says nothing of caches, power or ARM, and Go's compiler promises nothing, here as in circl.

Formulas of our own on gnark-crypto's assembly would save about 30 µs more, by count. Its portable multiplication branches, so ARM and old x86 hosts would lose constant time.

## Keys that cancel

**Problem.** Two hosts enrol k and −k, with true proofs of possession. When they alone make a choice, its true sum is the group's zero, which we
refused. The hunt then assumed that one half was bad because the other was good, and blamed honest ballots. No round was saved.

| Option | Verdict |
| --- | --- |
| Refuse such keys at enrolment | Any subset can cancel, and finding one is a knapsack problem |
| Leave one of the ballots out | The opener would choose among true ballots, and a quorum may need both |
| **Accept zero where the keys add up to zero** | Chosen. The check is then linear: true shares always make a true sum |

A zero sum rests on nobody's word, but only seats whose private keys one party knows can cancel, so it speaks only for that party's seats.
The hunt now checks each half, and so blames only a share that has failed alone.

One host whose *own* seats cancel could be convicted under the old rule, and such a proof may be stored. Calling it false now would convict those who vouch
for it. No honest host has such keys, so that ballot still convicts.
