# FQ15: after two forced handovers, replaced keys still allowed an action

State: fixed

Found by a model-run test with liars. A term was taken to last until its successor's forced slot, although a later override had overtaken that.

**Fix.** `unreplaced` goes on through the later terms until one's date vouches for the slot. `TestSecondOverrideEndsTheTermThatTheFirstLeftRunning` shows it.

**Cost.** None that is known.
