# Sums of BLS signatures, or lists of Ed25519 signatures

**Problem.** A round floods three certificates of a quorum's signatures: the ballots, the endorsements and the commitments.
A sum is 48 bytes and needs pairings. A list is 64 bytes a signer and needs none.

**The guess.** `BenchmarkCertificate` in `internal/format/keys` made it look close. For 201 signers of 300, a sum takes 0.95 ms
to check and a list 2.06 ms, but a share takes 123 µs to sign and a list entry 10 µs, and the collector must decompress every share.

**Both were built.** Commit ef5e44e has the lists, behind the build tag `qmesh_lists`, with the same protocol around them.
Both builds are of 3cbc770.

| Run | Certificates | p50, ms | p99, ms | CPU-ms a round | MB a round |
| --- | --- | --: | --: | --: | --: |
| `versus-cometbft.toml`, 10 s, 12 cores, twice in turn | sums | 52, 50 | 56, 53 | 1,212, 1,086 | 2.7, 2.7 |
| | lists | 123, 142 | 165, 192 | 3,923, 3,325 | 76, 97 |
| `tidewater-regional.toml` without messages, 12 s, 128 cores | sums | 84 | 130 | 358 | 0.66 |
| | lists | 114 of 240 rounds saved | | 3,028 | 134 |
| `tidewater.toml` without messages, 150 voters each, 12 s, 400 cores | sums | 227 | 285 | 1,389 | 4.4 |
| | lists | 27 of 240 rounds saved | | 9,598 | 527 |

The second run of lists in the first row also broke a promise. At 300 voters a record of lists is over the 32 KiB that a
packet carries, so that size was not run.

**What these figures overstate.** The rest of the system was tuned with sums. Large floods use up an origin's flood allowance and
are slowed, which starts retries, and each retry floods the list again. Lists with their own tuning would do better than this.
They could not come close: a certificate crosses every link, and is hashed and logged at both ends of each, so its size is
paid a thousand times for each time that it is made.

**Choice.** Sums. The cost that remains is the voter's check, which [round-pairings.md](round-pairings.md) moves off the round's path.
