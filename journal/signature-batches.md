Replaced for flooded replies by [junction-flood.md](junction-flood.md), and `BenchmarkWave` is gone. Frames and other floods are still checked in batches.

# What a flood costs a relay

**Problem.** Under attack some 6,000 flooded replies cross the whole mesh within 300 ms, and every host checks each one's
signature. `BenchmarkWave` in `internal/protocol/mesh/relay` plays that with real keys. Signatures were two thirds of it: the floods' in a
batch for each frame, which held three at that rate, and each frame's own on top.

| Ed25519 signatures in a batch | 1 | 2 | 3 | 4 | 8 | 16 | 64 | 200 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| µs each, on one quiet core | 20.8 | 21.7 | 15.7 | 14.2 | 12.5 | 10.8 | 9.6 | 8.4 |

## Options

1. **One batch for all that a turn of the loop has read:** the frames of all links, and their new floods. Built, in 5e352c5.
2. **Pace flooded replies, so that frames fill.** Not built. At half a core a host the wave saturates a relay at any batch size, and a
   relay that waits for a core gets full frames anyway: 16 floods in each, with a turn every 3 ms.
3. **Check a sample of floods.** Not built. It is the only way below about 10 µs, but a relay now signs that it has checked
   each flood, and that is what convicts the first to change one. Floods would need tickets, as routed packets have, and two neighbours
   who collude could then spend any origin's allowance.

µs for one flood at one host, three runs in turn on a machine with nothing else on it. Its cores are slower than those above. The second
row also has digests that no longer allocate.

| | Each frame as it comes | A turn every 3 ms |
| --- | --- | --- |
| a batch for each frame's floods (de29cd9) | 46.0, 48.8, 47.5 | 26.8, 26.7, 26.7 |
| a batch for each turn (5fc70a0) | 42.5, 43.8, 42.9 | 25.7, 25.5, 25.0 |

We expected a third, and got 5 to 10%: when frames meet in a turn, each already holds enough floods for a good batch. It stayed for
that and for rounds on a crowded machine, where frames meet with few floods in them. In profiles of `first-rounds.toml` these signatures
went from 10.5% of CPU to 7.2%, though only the second run had its two intruders. What is left of a flood is 65% signature, 7% hashing, and nothing else above 4%.

## What a shared batch must not allow

- A false signature makes the library check the whole batch again, one by one. So a neighbour that has once sent anything
  false is checked apart for the rest of the incarnation. Verdicts are for single signatures, so nobody else is blamed.
- Floods join the batch before their frame's verdict is known. Such a neighbour could buy a thousand checks with each unsigned frame,
  so its frames are checked first.
- Frames now wait for the end of the turn. They are still served before the timers that are due, and before their connection's end is announced.

## A bundle's hash in the batch

One signature covers a bundle's ballots and its hash. At first that hash was simply two more leaves, and we thought that a tag in it kept them apart from ballots.
But a leaf has 16 bytes, and a rogue caller chooses the tags of replies whose shares it has seen before. So it could search both sides for a match, in about 2^64 hashes, and convict an honest voter.
A last odd byte now marks the hash as no leaf. It does not travel.
