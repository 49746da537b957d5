# A host's fixed costs

**Problem.** At 800 hosts a round's time is mostly CPU, and the profile is flat. Signing shares was 9% of a calm host, checks of frames and calls 7 to 10%, allocation and collection 11%, and the monitor thread up to 4%.

## How to see a gain of 2%

**Runs in turn could not.** Nine builds took three turns each on 32 otherwise idle virtual AMD EPYC cores. One build's CPU ranged over 5 to 10%, which hid every change.

So eight builds were mixed in one mesh, with an eighth of the hosts each. Over eight runs, each host ran each build once. Each host's CPU over 12 s was then held against its own mean and its run's, which leaves a standard error of 0.2%.
That shows only what a change saves on its own host.

**The control failed in part.** Two of the eight were the same build, and differed by 1.5%. The cheaper was the very file that the lab itself ran. We did not find out why.
All others were files of their own, so the figures are against the control that was one too. Against the other, each would read 1.5 worse for a trial, and 1.5 better for a change that was taken out. **Trust nothing under 1.5.**

## Each change by itself

Calm is 300 hosts with 12 authorities of 200 voters. Loaded is 118 hosts with 12 of 100, the full message load, and four relays that drop votes. The first three were measured by taking each out.

| Change | Alone | CPU, calm | Loaded | Kept |
| --- | --- | --: | --: | --- |
| [The faster library hashes a share's digest](seat-keys.md#a-cheaper-share-still-in-constant-time) | 265 µs for 332 | −2.5% | −1.0% | yes |
| [Tables for frequent keys](ed25519-library.md#tables-for-frequent-keys) | 18 µs for 29 | −0.9% | −2.4% | yes. The median host takes 1 to 2 MiB more, and the largest 61 MiB as before |
| Sets of our own for the relay's seen packets and flows ([patch](patches/relay-sets.patch)) | 6% of `BenchmarkHop` | +0.6% | +0.4% | no |
| A build guided by a profile of these same runs | | +1.1% | +2.0% | no. We had guessed a gain of 3% |
| Urgent jobs do not wake the monitor thread | | −0.8% | −0.1% | no. A long hunt would hold up the sockets |
| The lab's hosts sample no allocations, as `qmesh` does not | | −0.7% | −0.6% | not built. It would only correct the lab, also by about 1 MiB a host |

These change when frames leave, so whole calm meshes took turns ([patch](patches/job-order-trials.patch)):

| Change | Median round, ms | Unchanged, in the same turns | Kept |
| --- | --- | --- | --- |
| Urgent jobs run back to back, so that their replies share a frame | 425, 430, 425, 415 | 438, 418, 419, 438 | no |
| The opener decodes shares in jobs of 16, not on its loop | 437, 428, 412 | the same | no |
| The sockets are polled between two urgent jobs | 515, 449, 441 | 515, 491, 449 | no |

An urgent job shares the loop's thread unless the host is [busy](threads.md), so moving work into one mostly reorders it. We did not try that on slow hosts.
Beware of the lab there: its slow processor lets any job wait beside the loop, so it may show a gain that a real host would not have.

## What is left

- **Checking records** was 24% of the calm host in Go's profile, and signing shares still 15%.
- **The opener's square roots** take 15 µs a share, or 3 ms a step. Sending each share's second coordinate would end that, for 48 bytes that a flood can ill afford.
- **A buffer for each frame** is 15% of all bytes allocated, and nothing else is over 5%. Cores may keep a packet's payload, so the buffer cannot be used again until that rule changes.
- **Bundles in batches** cost 10 to 16 µs a signature inside the library, which also allocates 4% of all bytes. Only fewer checks would help.
- Not tried: one write for a frame of several TLS records, and alarms that allocate nothing.
