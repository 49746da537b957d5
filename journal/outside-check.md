# Widening the outside check

**Problem.** The outside check kept all 35 promises on 6679ffd, while every known fault of that commit was there. It never changed a
manifest, pruned, used the plain API or met a rogue authority, and its faults came one at a time.

**Options.**

| | Why, or why not |
| --- | --- |
| Add the new work to the two old authorities | Each old check would need excuses (`archived`, a hidden claim, a voter that left) that apply to all of its cases |
| One scripted run for each known fault | It finds only what is known |
| Four more authorities, each with one kind of trouble, under drawn faults (chosen) | An excuse reaches one authority. The fixed runs keep their workload and limits |

The operator runs beside the agents and works through the API, and next keys are enrolled before the start. So the same code serves one machine and many.

**On 6679ffd** (`drawn --seed 1 --attacks equivocate-ballot --rogue equivocate-tally`, and seed 3), it shows: pruned tallies that read `empty` once all disks are replaced
(802 answers); ids saved two and three times after a prune; receipts forgotten behind a short expiry, and after 260 sessions; messages delivered twice; a revoked
host's messages delivered; and honest hosts of an authority that open against each other or starve. Some other breaches there only show that a feature is missing.

**What it found on e290bad and 2cb157e**, in four runs:

| Fault | Check |
| --- | --- |
| Rotating a host's key turned 27 waiting messages between its own agents into a gap | `plain-lifetime` |
| `Receive` left out of its cursor the sessions that it finished just after a restart. After a restore they came again | `plain-once` |
| While one archiver refilled, pruned slots read `archived`, though the other held them | `readable` |
| One message of 100 KiB had a host refuse up to half of an agent's small ones, with most cores idle | `full-lifetime`, `delivered` |

The runs after the first three were fixed (75be98f, 27af246) showed two rarer ones, each at a rotation: three waiting messages from another host became a gap
(`full-lifetime`), and one actuator missed an order that the old term had just saved (`orders-arrive`).

**Wrong guesses.** We took a rotation for invisible to agents, but the host restarts. Excusing that restart would have hidden the first fault above, so `plain-lifetime`
excuses no restart. We also expected a squatter to stop with the load, and waited for the wrong words in an archiver's status, which lost history by emptying both archivers.
Runs on cores that are full break timed checks for no fault of the hosts, though one such run was the first to show the repeat.

## The wide runs on the last commits

| Commit | Seed 1 | Seed 2 |
| --- | --- | --- |
| 88e0c4d | 14 needless refusals, since [fixed](mail-admission.md#a-floor-under-refusals) | not run |
| 3e8d756 | one order missed by an actuator, and one letter with a 2 s expiry late | all 60 checks kept |
| 2d36c65, disturbed by another run | no order missed; nine messages and one letter expired between healthy hosts | no order missed; rounds failed while the other run took the CPU, and two letters expired |

The missed order's cause is inferred: a restarted actuator waited for a listing. It now reads its host's latest rounds first. The expiries are not traced.
The wide runs left CI for that reason, with their limits unchanged. The check has not been run on separate machines since it was widened.
