# GV1: An old row that sheds under an unknown name is held back after the upgrade

State: fixed

Found by a model's reading of the converter, and shown by tests of version 4 on today's bench. It is the cost of keeping [NG2](NG2-close-named-like-a-shed-is-repeated.md) fixed.

- **How it shows.** A file of version 4 has no `propose` table, and a lone row for an option such as `stage-a`. Version 4 sent it for gateways' proposals. Now those are `held_back`, and `needs_settings` pages from the start.
  An operator's order still goes, once. If the option has several such rows, the operator must name each breaker.
  Proposals are held back too for stages on one register whose values follow neither the list of options nor numbers in their names.
- **Cause.** Such a row looks just like a lone `end-shed` or `on`, which closes. The converter first took all of them for trips. A test then counted a command every 2 s for a whole order.
- **Fix.** A row whose option begins like a stage, and has no word such as `end` or `on`, is a guessed trip: once in an event. Any other lone row stays a close, but gateways' proposal sends it once, as in version 4.
  That is refused if its name may end a shed, if the file votes for it on a high reading, or if another row undoes it. Stages on one register go by the order in the proposal's id, if the register can be read.
  An operator sends either of two opposite rows on one contact.
- **Plain coils after a start.** A coil that was never seen to hold may be a pulse, and was never tripped for an order from before the start. Now it is, if the last process stopped in good order with no standby,
  and a stamp shows that its state is no copy. The state of version 4 counts too, since that release recorded each command first.
- **What no fix can reach.** Two files can be alike but for the meaning of a word, so a pair such as `off` and `on` takes no proposal. After a kill, a pulse that left looks like one that did not. Both page.
- **The price.** Gateways' proposal closes a breaker with no permit if a file that only obeys has a lone close under a name that gives no hint, and the voters agree. A file with the `propose` table always did. `needs_settings` shows until the row is declared.
- **Not chosen.** To call every lone row a trip lets any agent send it by hand. A stamp without the file's change date lets a backup of a stopped gateway repeat a pulse.
- **Tests.** `TestOldFileThatOnlyObeysShedsForAProposalWhateverItsOptionIsCalled` and the three after it, and `TestNoNameLetsACloseGoAgainWhenAnOlderStateReturns`.
