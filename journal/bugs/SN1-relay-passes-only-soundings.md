# SN1: a relay that passes only soundings costs a swamped opener rounds

State: open

Known issue (Voting): After an overload, a relay that passes an opener's test calls and then drops its votes can cost it 8 s of rounds, about once a minute.

Found while writing the fix of [KN9](KN9-mesh-stays-down-after-an-attack.md), which brought it.

- **Cause.** A relay can tell a [sounding](../soundings.md) from a vote. After an all-clear a swamped opener floods nothing for four deadlines, and those rounds are lost.
- **Bound.** The pause between all-clears doubles, up to 64 s. A steady relay then costs a tenth of the rounds at most. By our reckoning, one that lets the pause lapse gets about a quarter. An opener with time to spare pays one timeout.
- **Why the fix stays.** Without the hush, a swamped mesh lost 45% of its rounds after an attack, against 15%, with no cunning relay.
- **Schedule 33000235** at c7b3c103 needed no cunning. Three relays began to drop all just after a true all-clear. Six seconds later the overload was over and the hush was not, so a round sent its first list after 1.84 s, and was late. That is not [KN21](KN21-round-is-saved-long-after-its-voters-are-back.md), whose round waited far longer than any hush.
- **Tried.** To hush only while the opener itself expects lateness. Both expected failures then pass, but `TestSwampedOpenerFloodsNothingForLateRepliesJustAfterAnAllClear` fails: an opener with time to spare floods for replies that are only late. That is how KN9 kept a mesh down, and it was not timed at full size.
- **Not tried.** Soundings that look like votes, or a hush that ends when its first round's tree brings too little.
- **Tests.** `TestRelayThatPassesOnlySoundingsCostsASwampedOpenerNoRound` and `TestRelayThatDropsAllAfterATrueAllClearCostsASwampedOpenerNoRound` are expected failures. `TestRelayThatPassesOnlySoundingsCostsASwampedOpenerATenthOfItsRoundsAtMost` holds the bound.
