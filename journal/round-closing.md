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
