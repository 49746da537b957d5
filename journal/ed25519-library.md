# Which library signs and checks Ed25519

**Problem.** `curve25519-voi` was last changed in September 2023. It signs every block and checks every frame and flood, and
[signatures are two thirds of what a flood costs a relay](signature-batches.md). Would a library that is still kept do as well?

A replacement must keep one rule for what is valid: the cofactored equation, with small-order keys and non-canonical encodings refused.
A host that passes a signature on stakes its standing on it. If a batch took a signature that a single check refuses, an intruder could
get an honest relay convicted. `crypto/ed25519` uses the cofactorless equation and has no batches, so it cannot check alone.

## Measured

µs for each signature, with 64 keys and digests of 32 bytes. Each figure is the median of five runs in turn, on one core of a busy AMD EPYC with Go 1.26.

| | Sign | Check one | Batch of 4 | Batch of 16 | Batch of 64 |
| --- | --: | --: | --: | --: | --: |
| `curve25519-voi`, with decoded keys kept | 10.8 | 26.4 | 25.0 | 16.5 | 13.2 |
| `crypto/ed25519` | 21.1 | 48.2 | | | |
| `cloudflare/circl` 1.6.5 | 22.6 | 50.4 | | | |
| `hdevalence/ed25519consensus` 0.2.0 | | 46.4 | 31.7 | 25.1 | 23.1 |
| our rule on `filippo.io/edwards25519` 1.2.0, with decoded keys kept | | 44.4 | 39.6 | 20.9 | 19.0 |

The last row leaves out the refusals of odd encodings, so it flatters itself. `ed25519consensus` accepts small-order keys and non-canonical
points, so it would need them too. Without assembly (`-tags purego`) the lead shrinks: 56 µs against 66 for one check, and 26 against 30 in a batch of 64.

## Chosen: keep it

The best replacement takes 1.7 times as long for one check, 1.3 to 1.6 times in a batch, and twice as long to sign. It would also put
a verification equation of our own in the place of a library's. Ed25519 does not change, so an idle library is a smaller risk here than it would be for TLS.

What bounds that risk:

- Only `format/keys` imports it. Links use Go's own TLS.
- A test has `crypto/ed25519` make and check the same signatures, byte for byte. So every stored signature would verify under a successor.
- A test holds single and batch checks to the same verdict on odd signatures.

## Tables for frequent keys

**Problem.** Checks of frames and calls were 7 to 10% of a host at full size. Most come one or two at a time, under the keys of a few neighbours and openers.

µs for each signature, on one core of a busy AMD EPYC, as the 5th percentile of 300 turns:

| Signatures at once | 2 | 3 | 4 | 8 | 16 | 64 | 96 | 256 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| The library's check | 29.1 | 22.7 | 19.4 | 16.0 | 15.5 | 13.1 | 12.4 | 10.3 |
| The library's fixed-base table for each key | 17.9 | 17.4 | 17.2 | 16.9 | 16.7 | | | |

We guessed that reading 80 KiB of tables would undo the gain on a host that wakes up cold. It does not: after 64 MiB of other memory, a check took 27 µs against 42.

So fewer than 8 signatures go by table. A key earns one with 1% of those checks, and at most 40 keys have one, which is 1.6 MiB. A hub's checks are mostly of frames, so the busiest hosts need few.

**One rule still.** The table's equation is ours, but it can only accept. It is RFC 8032's without the cofactor, for a key of prime order and canonical encodings, which implies the library's.
Whatever it does not accept goes to the library. A forged signature under a frequent key therefore costs both checks. `TestATableChangesNoVerdict` tries each point of small order in the key and in the nonce, and each flipped bit.

**Large batches stay as they were.** We guessed that cutting them below 94, where the library stops using its decoded keys, would gain. Its other method is faster there.
