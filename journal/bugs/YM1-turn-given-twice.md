# YM1: a cursor can name an earlier life than that of its last message

State: open

**Found by** reasoning about [the cursor's life](../mail-lives.md#the-cursors-life), and shown by its model. It was not tried on hosts.

**How it shows.** A program on `Exchange` holds an unconfirmed message while both hosts restart. Its host gives the next life the same turn, and the program keeps the higher value, which may be the earlier life's.
The host mends that with the first message after the next confirm. If it loses its disk before then, and the sender's host is restored to a backup of the earlier life, a message from that backup can follow a later one.

**Who is safe.** The plain calls, this version's Go library, and any program that drops its unconfirmed deliveries when it connects again.

**A second form,** which version 4 has too. A receiver's host that has lost the manifest which moved a sender takes the former host's running life for the latest, while neither hears of that manifest.

**Not built.** A host could bound the unconfirmed turns, and give a receiver that connects again a life of "unknown" above that bound. It would end the first form, at the price of gaps when that receiver moves.
Waiting for the manifest would end the second, and stop a pair for good after a branch is left.

**Test.** `TestHighestLifeIsTheLastThoughAProgramKeepsWhatItsHostHasForgotten` is an expected failure. The second form has none.

**A model-made second reading** found this to be no hard limit, since either rule under "Not built" turns the wrong order into a gap or a wait.
In the second form the cursor's era shows the host that it lacks a manifest, so it could wait until its neighbours have none newer. That would not stop a pair for good. It was not run.
