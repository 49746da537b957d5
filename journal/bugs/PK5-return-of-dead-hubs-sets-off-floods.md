# PK5: the return of dead hubs sets off floods

State: open

Known issue (Voting): On 800 slow hosts with full hubs, a few rounds can be late when dead hubs return.

Found by playing `peak-failure` with seeds 9101 and 9103, which missed 228 and 209 of about 970 owed rounds. Seed 9102 missed none. `plan` refuses that mesh, since it could not carry an attack.

**Cause.** Openers gave their trees up after 250 ms while the hosts that returned loaded the hubs, and each one's floods delayed the others' trees. The rule against that left out spread authorities, as these are.

**Fixed in part.** The rule now holds for them too, in a mesh of 256 hosts or more. Those seeds then missed 7 and 1, and rounds under attack are a little slower. [The plays](../peaks.md#fresh-seeds) have the figures.

**Tests.** `TestSpreadAuthorityOfALargeMeshAddsNoFloodsToOthers`. What is left has none, since a play takes over a quarter of an hour.
