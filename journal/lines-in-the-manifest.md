# What the manifest says of links, regions and suspects

**The problem.** Hosts knew no link's rate or delay, so paths counted hops. In a played mesh of 800 hosts on mixed links, 351 of 2,400 voters' paths crossed a thin link needlessly, and calm backups of 256 kbit/s were 95% full.
Regional floods and routing around a suspect by hand also need all hosts to agree on something. Each new format costs every user an upgrade of hosts, gateways and verifiers, so format 4 was designed for all three at once.

## What went in

| Field | Why |
| --- | --- |
| For each link, a rate and a delay, either of which may be missing | The topology has had both since `plan`. A delay of zero is a figure, and so has a flag. A link costs 2 bytes with neither and about 7 with both, beside 340 for a host |
| A list of avoided hosts | Only the operators may move others' paths. A host's report must not, or slander would |

Neither begins a term, so a new figure costs no handover. Neither has a history, since no proof rests on them: a figure can be wrong, and so may only steer.

## What stayed out

| Field | Why not |
| --- | --- |
| Named regions | Electorates already say where each authority decides. Scopes that are worked out from voters, openers and links cannot disagree with them, and need no file |
| Subscribers to far news | Archivers and the feeders' gateways are named already. Any other host asks when it wants to know |
| Loss, or a rate for each direction | Loss changes with the weather, and shows as a lower rate. A round crosses a link both ways, so the topology already keeps the worse figure |
| A mark for backups, or a monthly quota | A thin link whose ends thick ones join is a backup by its figures |
| A time at which an avoidance ends | Hosts with different clocks would disagree |
| A host's speed | It knows its own, and acts on no other's |

## When a network gets the format

Earlier releases drafted in their newest format at once. But a gateway of version 6 that meets format 4 obeys no further order, and the office is upgraded first.

| Rule | Fault |
| --- | --- |
| Always | The draft that orders the switch could not be read by the hosts that must obey it |
| Whenever the topology has figures | The same for every network that uses `plan` well, and for a revocation drafted in a hurry |
| In the header's extension, which is frozen | It has 16 KiB, and version 6 refuses extra bytes there under its own format |
| **With `--final`, and in every new network** | One more step, which the upgrade has anyway. Until then a draft says that it left the figures out |

Format 4 belongs to stored format 6. So a draft refuses a switch to a release that could not read the manifest which orders it.
