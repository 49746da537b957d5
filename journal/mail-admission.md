Replaced by [mail-credit.md](mail-credit.md).

# Refusing instead of expiring

**Problem.** M2 allows a refusal at any time, and never an expiry beside a healthy path with room. On `radio-bursts.toml` tens of thousands of such messages expired,
and drawn scenarios on thin links lost some hundreds. Real runs never repeat, so we first taught `qmesh-lab play` to send messages (ffeb53a), and traced single flows in it.

## What the traces showed

| Seen | Cause | Rule |
| --- | --- | --- |
| Round trips that grew to 5 s before any event, with 48 statuses of 18 bytes on their way | The window counts bytes, but a small packet on a full link costs several times its size, most of all once fair queueing splits its group | Behind a queue, a channel waits half of that queue between small packets |
| The same flows took messages for ever | Nothing asked whether the path could carry them | Refuse when the backlog needs over a quarter of the expiry, at the rate lately shown |
| Drawn seed 2013: a relay delays, and the one other link has a 9 s queue for 20 s. The messages would fill a fifth of it | Each flow sent four tries a second, of up to 7 KiB, with three copies and ten probes. The queue caused timeouts, and those the queue | One budget for all of these, equal to the host's own traffic plus 4 KiB a second. A try is large only when a search will carry it |
| A flow found a detour, and its messages expired in the old path | Acknowledgements trickled, so there was no timeout. Only a later packet showed earlier ones to be lost, and later ones were now refused | A move sends everything unacknowledged again. Trials no longer need a packet to follow |
| 5 s of waiting for one answer, with 8 s to live | The timeout had learned a slow path | It is at most a quarter of the expiry |

## Figures

Messages owed and missed, one played run each. The small variant is `grid118` with two authorities, for 21 s. The checker's test for room became stricter after the fourth row.

| Build | Seed 2013 | Small variant | Its share delivered | `radio-bursts.toml` |
| --- | --: | --: | --: | --: |
| As it was | 568 | 3,817 | 96% | 19,043 |
| Refusal and fewer packets | 133 | 53 | 86% | |
| The budget for tries | 0 | | | |
| Sending again after a move | 0 | 0 | 86% | 862 |
| Refusal only at half of the expiry | 0 | 222 | 90% | |
| A quarter again; audits and excess get half their share of a full link | 0 | 19 | 90% | 335 |

The first row's 96% counts messages that arrived and were confirmed too late. Refusal costs deliveries: it is the price of a receipt that can be trusted.

On real hosts, one run each on 8 cores (4ca827e, or a build just before it):

| Scenario | Result |
| --- | --- |
| `small-stall.toml` | Every goal met: 99.5% delivered, against 91% before |
| `message-load.toml` on `grid30`, 10 s | All delivered, p99 166 ms |
| The same on `grid118` with 6 authorities and 12 s of expiry, on 4 cores | 48 of 48 rounds; 95% delivered, 5% refused, none expired |
| The small variant, with the CPU full | 896 expired, against 9,044. Hundreds of them were owed |
| `radio-bursts.toml`, with the CPU far too short for 300 hosts | Rounds and M2 both broken; it says little about links |
| Drawn seeds 5011 and 7001, which had broken M2 | None owed and missed in the first. 11 in the second, and 16 rounds missed on its full 2 Mbit/s links |

## Wrong turns

- **A rate alone.** The first version refused after every partition and every dropper, since a path that has been silent shows a low rate. Silence now counts against the rate only behind a measured queue.
  The same mistake refused 5% of `small-stall.toml`: the hosts' own pause looked like a slow path.
- **Trusting the rate too soon.** The outside check saw small messages refused behind one of 100 KiB, and one refused as a partition ended. A rate only shows what a path was given, and a packet
  held by a partition looks like a queue. So the largest run is left out, and a path must have answered for a quarter of the expiry.
- **Remembering crowded links,** so that a flow's detours do not go round in circles. On three seeds of the small variant, 3, 16 and 10 were owed and missed, against 5, 124 and 1. But it kept a heavy flow
  behind for over 10 s in a test, and three runs do not rank the two. Not kept. Nor was refusing at an eighth of the expiry as well (0, 6 and 33), which refused a quarter of a load that fitted.
- **Half of the expiry,** to let heavy flows build a backlog while they look for room. It let ten times as many expire. So one test that wanted no refusal with 10 s to live now wants that of a long expiry, and no expiry of a short one.
- **Refusing behind any backlog while short of CPU** (c2fb14b) refused for receivers that were only down. It is gone: hubs that push back look like any other full path.

## What is left

On the last build (24497d0), 16 fresh small seeds with traffic (2021 to 2039) were played, and 15 kept M2. Seed 2038 lost 34 owed messages, and is kept in `scenarios/drawn/unsolved/messages-expire-in-play`.
The first six also ran on real hosts. All kept M2, and seed 2025 missed 5 owed rounds. The small variant of `radio-bursts.toml` lost 162, against 5 before a path that comes back was given time.
That is one run each, so it may be the price of that rule or chance. **M2 is still broken on that scenario.**

Messages that are taken at the start of a burst, just before their path loses most of its rate, are beyond the reach of refusal. They need a detour with room, and a trial is a poor test of room:
fair queueing lets one small packet through a full link quickly. Relays that dropped stale packets, or marked the link that is full, are the next things to try.

## A floor under refusals

The floor and the test of fullness on this page have been [replaced](mail-saturation.md).

The outside check still saw 14 refusals in 129,000 on flows of 4 kB a second, around a restart and a pause. What those leave waiting looks like a queue, and the rule that refused a flow
"whose messages have grown old" had no floor. Now nothing is refused behind less than 64 KiB. Seeds 2013 and 5011 still keep M2 when played. `radio-bursts.toml` was not run again, and light flows
behind one shared queue may expire more often than the table above says.
