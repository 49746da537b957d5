# NC2: an opener's quick rounds made voters forget its slow one

State: fixed

Found by a model-run test of the core. A voter keeps 256 calls of each caller, and dropped the oldest, which was the only live one. Its ballot was then never flooded, and one dead relay failed the round.

**Fix.** It drops the call that ends first, and sweeps ended ones wherever they are. `TestQuickRoundsMakeNoVoterForgetASlowOne` shows it.

**Cost.** None that is known.
