# GV1: An old row that sheds under an unknown name is held back after the upgrade

State: open

Found by a model's reading of the converter, and shown by tests of version 4 on today's bench. It is the cost of keeping [NG2](NG2-close-named-like-a-shed-is-repeated.md) fixed.

- **How it shows.** A file of version 4 has no `propose` table, and a lone row for an option such as `stage-a`. Version 4 sent it for gateways' proposals. Now those are `held_back`, and `needs_settings` pages from the start.
  An operator's order still goes, once. If the option has several such rows, the operator must name each breaker.
  Proposals are held back too for stages on one register whose values follow neither the list of options nor numbers in their names.
- **Cause.** Such a row looks just like a lone `end-shed` or `on`, which closes. The converter first took all of them for trips. A test then counted a command every 2 s for a whole order.
- **What to do.** Give the row `closes = false`, or the level its `sheds`. `check` says so.
- **Not chosen.** To send it once in an event for any order would keep the shed. But gateways' proposal could then close a breaker with no permit.
- **Test.** `TestOldFileThatOnlyObeysShedsForAProposalWhateverItsOptionIsCalled`, an expected failure.
