# KS7: a false share convicts nobody

State: limit

Known issue (Dealing with an intruder): A false partial signature changes no answer, but convicts nobody. Inspect hosts that stay suspect.

Known from [guilt-and-keys.md](../guilt-and-keys.md).

**No fix convicts.** A share travels without its signature, so a false one is no proof. Keeping the signature would cost a check for every share, and the liar would then send a bad signature
with it, which proves nothing either. As it is, a false share costs its receiver one search in a term, and then counts as silence, which the liar could have had for nothing.

In one run a liar sends unsigned noise. In the other its receiver invents the same noise, and the sender is honest. Every other host sees the same in both, and in the second must convict nobody.
`TestFalseShareConvictsItsSender` is an expected failure. Its control is step 1 of `TestBadShareIsFoundWithoutCostingTheRound`, where the same liar's signed ballot convicts it.
