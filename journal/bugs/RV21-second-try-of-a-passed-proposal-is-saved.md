# RV21: of two tries of a passed proposal, the second was saved

State: fixed

Found by a model-made review, and shown on real hosts. The refusal of the first try cleared the mark that both shared.

**Fix.** That of [IM2](IM2-lost-refusal-lets-a-passed-proposal-through.md): the mark stays.

**Test.** `TestAllTriesOfAPassedProposalAreRefused`.
