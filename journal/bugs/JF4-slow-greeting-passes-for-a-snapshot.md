# JF4: a slow greeting made spokes restart, as if from a snapshot

State: fixed

Found by a model-run test on real hosts.

- **How it showed.** Spokes linked while their hub's uplink had 5 s queued. When the hub's service was restarted later, they all restarted. A shed took 9 s, and takes 2 s now.
- **Cause.** The hello's delay was taken for the hub's clock being behind, so the next quick hello seemed to have gained.
- **Fix.** A reading is a range, from the question to the answer. A host starts from its upper end, and moves that only as far as a later range demands. Only a lower end can show a gain. The readings of [JF3](JF3-clock-step-passes-for-a-snapshot.md) on the live link narrow it within 10 s of the queue's draining.
- **Rejected.** Allowing for a whole greeting's 30 s, which would hide any snapshot younger than that.
- **Cost.** While every question so far has been slow on its way out, that neighbour's clock shows only a snapshot that is older by that delay.
- **Test.** `TestSlowGreetingNeitherFeignsNorHidesASnapshot`.
