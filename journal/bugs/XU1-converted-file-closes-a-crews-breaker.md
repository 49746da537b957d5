# XU1: a converted file closed a crew's breaker

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** A site only obeyed the fleet's question, whose options were `shed`, `reconnect` and `hold`. A crew opened its breaker, and the control room's `reconnect` closed it. `check` had passed the file.
- **Cause.** The converter wrote `by_hand = true` for any question that closes one breaker of this file and proposes nothing. One file cannot show that it is the only breaker of the fleet.
- **Fix.** Only the operator says `by_hand`. `check` fails until the file has that, `reserve` or `closes`. A printed file carries the question in the breaker's key `undecided`, so converting does not answer it.
- **Cost.** Until then such a close needs a permit, and a command of unknown direction is held back from operators too. Both page.
- **Tried and dropped.** Keeping `undecided` in the position's table. A breaker with no contact has none, so its printed file lost the question.
- **Tests.** `TestConverterLeavesToTheOperatorWhatCouldCloseABreakerOrDropAShed`, `TestQuestionByHandClosesItsBreakerForAnOperatorAlone`, `TestCommandOfUnknownDirectionGoesOnceAndForAnOperatorAlone`.
