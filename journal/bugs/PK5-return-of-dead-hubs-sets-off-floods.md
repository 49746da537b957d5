# PK5: the return of dead hubs sets off floods that keep themselves going

State: open

Known issue (Voting): On 800 slow hosts with full hubs, rounds can be missed for 15 s after dead hubs return.

Found by playing `peak-failure` with seeds 9101 and 9103, which missed 228 and 209 of about 970 owed rounds. Seed 9102 missed none. `plan` refuses that mesh, since it could not carry an attack.

**Cause.** Openers give their trees up after 250 ms while the hosts that return load the hubs, and each one's floods delay the others' trees. The rule against that leaves out spread authorities, as these are.

**Tried.** [With the rule for them too](../patches/spread-authorities-wait-amid-floods.patch), those seeds missed 7 and 1. It makes rounds slower under attack, and is not in the product. [The plays](../peaks.md#fresh-seeds) have the figures.

It has no test, since a play takes over a quarter of an hour.
