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

[Tables of our own](#tables-of-our-own) have replaced these. The rule for what they accept is the same.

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

## Tables of our own

**Problem.** Checks of Ed25519 signatures were 15.5% of 170 busy hosts at full size under attack, and 18.5% of eleven full hubs. The library's table runs in constant time, so it reads every entry, and makes 128 additions.
It lost to batches from 8 signatures on, and only 40 keys had one, where a hub checks the dockets of hundreds of junctions.

**Choice.** Signed digits in variable time, on circl's field: 32 additions for the base, and 51 with 15 doublings for the key. All of a batch share one inversion. The formulas are ours, about 190 lines, and they meet no secret.
They can only accept, as before. A test holds their products against the library's.

µs for each signature, as the median on one busy core of an Intel Xeon. Without assembly, the library lacks AVX2 and circl lacks ADX, which is the nearest that we have to an ARM host.

| Signatures at once | 1 | 1, after 16 MiB of other memory | 4 | 16 | 128 |
| --- | --: | --: | --: | --: | --: |
| Before | 21.2 | 31.4 | 21.3 | 19.0 | 15.6 |
| First form | 17.1 | 23.6 | 13.6 | 12.9 | 12.7 |
| Now, in a later run | 14.6 | 19.3 | 11.6 | 11.0 | 11.1 |
| Before, without assembly | 38.0 | 45.7 | 45.4 | 27.8 | 22.6 |
| First form, without assembly | 20.4 | 28.2 | 18.0 | 17.3 | 16.7 |

48 real hosts, five times slow and overloaded by an attack and messages, ran once beside the build before, in slow time. The first form used 0.167 core for 0.174, delivered 14% more messages, and saved 46 rounds of 80 in time for 39.

- **We expected 10 µs.** A multiplication takes 11 ns and there are about 620, but the inversion takes 3.3 µs more. On real hosts a quarter of the first form's time was waiting for memory, so the entries are now fetched together.
- **The first form built a table as soon as a key had 12 uses.** Each junction signs one docket a beat, so all keys get there on one beat. By arithmetic, 256 tables of 135 µs would stop a slow hub's sorter for 170 ms, at each hub on a path.
  That was found by reading. Tables are now 64 checks apart, and up to 512 keys have one, which is 10 MiB.
- **That left a junction without most tables for the first 10 s of an attack,** when rounds are missed. So the junctions of a large mesh now build those of the others in their regions at the start, and at each manifest, 416 at most.
  That takes up to 56 ms of a server's time beside the loop. In the first 8 s of an attack on 118 slow hosts, side by side once, the sorter's checks fell from 4.2 to 3.0% of the CPU, and all checks from 11.7 to 10.2.
- **Not built:** AVX-512, which would make the lab's slow hosts quicker and no real one.
