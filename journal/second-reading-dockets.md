# A second reading of the dockets' tests

A model that wrote none of [the dockets](dockets.md) read each test of `mesh/junction` against its form in d3151040, and then attacked the code. It found [GT7](bugs/GT7-oversized-docket-crashes-a-junction.md), [GT8](bugs/GT8-docket-in-parts-is-packed-for-ever.md) and [GT9](bugs/GT9-way-back-forgets-a-forger-of-dockets.md).

## Ports that are less strict

| Test | Change |
| --- | --- |
| Two forgers in a row | It sent 100 waves, over the allowance. It now stops at the first proof, so it no longer shows what forgers cost after that |
| A forged bundle | It no longer checks that a true bundle in the same parcel is heard |
| No parcel has a junction look up an old manifest ([XQ7](bugs/XQ7-parcels-stall-a-junction.md)) | Gone. By reading, dockets and their proofs need only a past key, but no test holds them to that |

All three demands have since been put back. The two tests of waybills that excuse a forgery are now one, in `format/proof`, and as strict.

## Bugs that were planted by hand

They are now [in `.ci/check-planted`](attacks-on-dockets.md). Four got past the package's earlier tests. We left out one of those, which is slow and has only droppers.

| Rule | Bug | Caught by |
| --- | --- | --- |
| D1 | A bare bundle is listed unchecked | `TestEachForgeryConvictsItsSenderAndShutsNothingOut` |
| D2 | A docket stops if all its bodies have passed | **None.** Now `TestDocketGoesOnThoughItsBodiesHavePassedUnderAnother` |
| D2 | One allowance serves all ways | `TestBodyOfARefusedDocketServesTheNext` |
| D3 | A false docket counts as seen | `TestForgerCostsFewChecksAndStarvesNoVoterOnItsChain` |
| D3 | A docket without its bodies counts as seen | **None.** `TestDocketThatIsRushedWithoutItsBodiesIsNotSeen` used an incarnation's first docket, which wipes what was seen. It is mended |
| D4 | Nothing is shelved | `TestBodyOfARefusedDocketServesTheNext` |
| D4 | All ways share a shelf | **None.** Now `TestLiarThatFillsItsShelfPushesNothingOffAnother` |
| D5 | A caller takes a false body, or a body's hash is not checked | `TestEachForgeryConvictsItsSenderAndShutsNothingOut` |
| D5 | There is no sample | `TestTwoForgersInARowGiveAProofShutNothingOutAndFrameNobody` |
| D6 | The sealer is blamed for a false body | `TestEachForgeryConvictsItsSenderAndShutsNothingOut` |
| D6 | A false body mutes the way | **None.** Now `TestFalseBodiesCostTheHonestWayThatBringsThemNothing` |

`TestDrawnLiarsShutNothingOutPassNothingOffAndFrameNobody` is new. Up to a fifth of a drawn mesh colludes: it replays dockets, leaves out bodies, uses numbers twice, lists too much, and covers for forgeries. 2,000 seeds passed.
It runs junctions and relays only.

## Suspected by reading, and not tried

- A junction gives a docket its reach once. A liar that rushes one there before the order to flood has come may keep a far voter's reply at home for that round, since the honest copy then counts as seen.
- A docket that is too large, or never whole, is dropped with no proof, whatever it lists. It goes no further.
- Dockets that wait for a link keep the old manifest's bits for their chains, so a few may be lost at a change of manifest.
