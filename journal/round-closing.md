The earned share, and all that read the overload, are replaced: see [closing-share.md](closing-share.md).

# Closers: who, when, and how hard to try

## Closers by the clock

PBFT ties a leader to each view, and moves on when a quorum's view changes are seen. If the leader is dead, that takes
view changes from all to all: 90,000 messages in an electorate of 300, each over ten hops. Also, a rogue opener can show its
motion to a few voters only, and the rest would never time out.

Safety needs only that a voter endorses once in a view, on a quorum's evidence. So the closer is a mere collector, chosen by
the clock. It calls all voters, including those that heard nothing. A dead closer costs one turn and no view.

Recovery had the same square in it. Each restarted host is to ask a quorum twice, which after a blackout of 800 hosts is 14
million replies for two open slots of 40 authorities. The closer instead collects the nonces and has the voters answer the hash of the
list. Each host finds its nonce there, and checks that the others in the certificate are a quorum. These two were reasoned out, not measured against the alternative.

## Overload fed itself

The first version (84dcce2) gave a step 1.5 s, started another closer after 0.67 s of silence, let one in eight turns override that,
and chased four slots of an authority in each turn. On an overloaded machine `first-rounds.toml` collapsed and stayed so.

To repeat it: `grid30`, 15 authorities, on two cores, which the rounds fill for about half of each period; then 150 to 200 busy loops on
those cores for 10 to 16 s. The machine was shared, so the counts are rough.

| Version | Rounds saved after the loops ended |
| --- | --- |
| 9db9830 | none |
| 75a73cc: patience doubles with each closer, at most three slots at a time, calls noted on arrival | none |
| 1c74677: hosts that are overloaded hold back, and closers are overridden in one turn of 32 | from about 10 s later, all or nearly all in each slot |

What was wrong, in the order found:

1. A voter noted that a closer was at work only after it had verified the call. A backlog of checks hid the closers from each
   other, so each turn added one. A simulated mesh with slow workers showed this.
2. Timeouts alone were the wrong guess. The profile of the collapsed mesh had 23% in checking censuses, and records did not show at all: views rose and
   nothing finished. Closing a slot costs more than its round, so closing each failed round at once keeps the next one failing.
3. Slowness cannot be the signal to hold back, since long links are slow too and there closing should go on. Bursts cannot either, since
   aligned rounds are one. The signal is a standing queue: no probe of the work queue has come back within 20 ms for 600 ms.

The cost of one in 32 is that colluding closers who only look busy can put off an outcome by 13 s, where it was 3 s. Silent or dead closers
still cost one turn each.

## Closing without contest

That version still collapsed after a 3 s stall of all hosts (`small-stall.toml`: 32 of 160 rounds), and one voter's false view-change certificates, at 11 ms each on the worker
that rounds wait for, made 7 to 9 of 10 rounds late. It had three multipliers of patience, an override, and a probe of its own for overload.

Two honest closers fought because the second was told "this view has a quorum" and answered by raising the view, which killed the first. Now a closer repeats the last step that it voted in, and
raises the view only on refusals. A second closer then costs some replies and no progress, so the rule that keeps closers apart can be short and simple. All checks moved to the background, and are charged to their sender.

`small-stall.toml` on 8 cores of a busy machine, where calm rounds took 400 to 900 ms and about two thirds of the CPU. One run each, so only the large steps mean anything.

| Version | Run | Saved | Owed and missed | After the stall |
| --- | --- | --- | --- | --- |
| 731044c: no contest, 6 slots at once, hosts skip turns at random when overloaded | 40 s | 102 of 160 | 14 | CPU full for 6 periods |
| closing switched off, as a bound | 20 s | 60 of 80 | 0 | the second period is whole |
| 7953655: all hosts skip the same turns | 20 s | 38 of 80 | 3 | not back by the end |
| 935f4e0: shared batches of checks, no sum checked twice, rounds in flight first | 20 s | 41 of 80 | 1 | not back by the end |
| 1fe4fb6: one slot at a time, and half the turns, when overloaded; senders of messages refused under overload | 40 s | 141 of 160 | 0 | the second period is whole |
| the same, again | 40 s | 143 of 160 | 0 | but slots stayed overdue for up to 15.6 s |
| 2360202: turns are skipped only while rounds are in flight | 40 s | 136 of 160 | 0 | overdue for 4.5 s at most; half of the second period late |
| a slot also waits two turns for the present round to arrive | 40 s, twice | 144 of 160 | 0 | one round of the first period late in one run; overdue for 4.9 and 5.2 s at most |

The row of 1fe4fb6 changed two things at once, and they were not measured apart. Wrong guesses on the way:

1. That each host may throw its own dice. With 100 voters, somebody's notice woke the closer in every turn.
2. That the cost of a slot was the trouble. Its checks were a quarter of the overloaded profile, and making them cheaper did not end the overload. One turn in six sounded small, but each such turn took the whole backlog.
3. That a large batch is always better. On a mesh where every job takes 330 ms, ten slots at once kept each reply waiting past the end of its call, and the first slot closed after 49 to 107 s over six seeds.
   With a share that starts at two and is earned by quick closings, and calls that last longer as a slot ages, it took 41 to 62 s.
4. That "no round in flight" means idle. Hosts wake from a stall with nothing in flight, and closers began in the 200 ms before the next motions arrived.

One call for many slots was not built. Calls made in one event already share frames, syncs, reply bundles and now pairings, and a slot's motion can fill a quarter of a packet.

## Which rules have a test

We took out each of 38 timers and conditions of turns, close votes and closing, one at a time, and ran the package's tests. Those that survived got a test that fails without them.
Two still have none: the doubling of the time that silent voters get after a refusal (`maxDoublings`), and a poll's short wait for stragglers. Both matter only
when a restarted or refusing voter meets slow links, and we did not dare remove them unmeasured.

## Who answers with the record

Each voter that had the record answered a closer with it, and under attack each copy was flooded. Then about 16 did, by chance. But one voter of a bare quorum may be the only one that has it, and no closer gets on without that voter.

| Who answers | Slowest of 12 seeds, with 103 voters and 34 dead |
| --- | --: |
| All | 3.4 s |
| About 16, at each call | 20.2 s |
| **About 16 at a slot's first call, and all at later ones** | 4.6 s |

Each dead closer costs a turn too. With 100 or 200 voters the rotation's stride was only 3, and with the last 33 of 100 dead the same slot took 6.6 s. It now strides by the golden section.
