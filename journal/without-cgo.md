# Checking tallies without a C compiler

**Problem.** An agent that moves a breaker must check evidence itself, and many are built for Windows or a small ARM board. `verify` needed cgo for blst.

| Option | Verdict |
| --- | --- |
| A Go library everywhere | One implementation, but pairings are a voting host's largest cost, and blst's shortcuts for sums are tuned. Not built. |
| One layer of curve operations, with the batching written once above it | The batching is most of the code, and is where a wrong verdict would hide. Not built. |
| A plain second implementation on gnark-crypto, which checks one claim at a time | Built: `keys/purebls`. It also serves as the naive twin that the fast code is tested against. |

The twin found one difference at once. blst refuses to decode the two points with x = 0, which have order 3, and gnark-crypto decodes them. No verdict depended on it, since both
refuse them as signatures, but a sum did. The test tries every flipped bit of a signature, the malformed zeros, and points outside the group.
