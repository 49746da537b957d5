# SN1: a relay that passes only soundings costs a swamped opener rounds

State: open

Known issue (Voting): In an overloaded mesh, a relay that passes an opener's test calls and drops its votes can cost it up to 8 s of rounds, about once a minute.

Found while writing the fix of [KN9](KN9-mesh-stays-down-after-an-attack.md), which brought it.

- **Cause.** A relay can tell a [sounding](../soundings.md) from a vote. After an all-clear a swamped opener floods nothing for four deadlines, and those rounds are lost.
- **Bound.** The pause between all-clears doubles, up to 64 s. A steady relay then costs a tenth of the rounds at most. By our reckoning, one that lets the pause lapse gets about a quarter. An opener with time to spare pays one timeout.
- **Why the fix stays.** Without the hush, a swamped mesh lost 45% of its rounds after an attack, against 15%, with no cunning relay.
- **Not tried.** Soundings that look like votes, or a hush that ends when its first round's tree brings too little.
- **Tests.** `TestRelayThatPassesOnlySoundingsCostsASwampedOpenerNoRound` is an expected failure. `TestRelayThatPassesOnlySoundingsCostsASwampedOpenerATenthOfItsRoundsAtMost` holds the bound.
