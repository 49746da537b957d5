# IC6: a rogue opener locked the honest one out of a cut region

State: fixed

Found by a model-run test of real hosts. After a minute, 16 rounds of the honest opener failed in a row. With the fix it had 33 tallies in 130 s.

**Cause.** A claim went wide only while wide floods had lately been the first to bring a voter. Once the tree went round the cut, none was. The voters then heard no claim, and followed the rogue.

**Fix.** A claim takes in its author's last tree, as a call does. A relay could still drop claims alone, and no voter answers one. So claims go wide for 1,000 slots once a rival has opened a claimed slot, or has cost this host a round.

**Test.** `TestHonestOpenerGetsItsTurnsBesideASquatterAcrossACutRegion`. Before, it failed behind a dropper of claims. Its plain dropper and its dead relay passed before too.

**Cost.** Two honest openers that collide send their claims wide for half an hour. [IC6b](IC6b-rogue-takes-one-turn.md) is what is left.

**Not chosen.** If all claims went wide, each host would carry those of every authority with two busy openers, in every slot.
