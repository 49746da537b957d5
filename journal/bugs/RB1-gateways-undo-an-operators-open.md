# RB1: gateways closed a feeder that an operator had shed, if they had ever proposed to close it

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** On a question that gateways propose at a sound frequency, they closed the breaker 2.6 s after the sag, with no alarm. Version 3 did too.

**Cause.** The first fix of [QH1](QH1-reserve-feeder-is-never-closed-again.md) guessed that an opening by hand after a proposed close is no shed.

**Fix.** The guess is gone. Every opening by hand holds proposals back, unless the question has `reserve = true`.

**Test.** `TestOnlyAnOperatorRestoresAnOperatorsShedHoweverLateThatIsLearned`, `TestOperatorsSmallerAmountEndsATripThatHasNotLeft`.

**Cost.** A reserve feeder's question needs that key. Without it the gateways' close is held back, and pages.

**Wrong guess.** That a close which really moved the breaker tells the two apart. A feeder that gateways have reclosed after a trip gives the same orders and readings as a reserve, and so does one whose point is a load and not a frequency.
