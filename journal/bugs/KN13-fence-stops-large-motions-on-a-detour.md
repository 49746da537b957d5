# KN13: one dead relay stopped large motions in a large mesh

State: fixed

Known as a limit under attack. A model-run test of real hosts showed that it takes no intruder: 0 to 2 of 25 rounds with motions of 8,000 bytes were saved in time. With the fix all 25 were.

**Cause.** The fence gives an opener 12 KiB a slot outside its region, and a round sends its motion four times. The tree's way round the cut paid that too.

**Fix.** At a relay in its tree, an opener's call passes a gate of its own, with the region's ration. The tree may be no larger than its origin's home and one longest route, so the cost still does not grow with the mesh.

**Tests.** `TestLargeMotionsAreSavedInEverySlotAcrossACutRegionOfALargeMesh`, and `TestOnlyTheHostsOfADetourCarryAnOpenersFullShareAbroad`.

**Cost.** A rogue opener can send 64 KiB a slot through 255 hosts beyond its home. [KN13b](KN13b-fence-slows-closers-and-floods.md) is what is left.
