# NA14: the Python example obeyed an overtaken order

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** After a pause it opened on "shed", with "hold" waiting.
- **Cause.** It acted on each result in turn.
- **Fix.** It first takes all that its host has, and goes from the newest.
- **Test.** `TestExamplesObeyNoOrderThatWasOvertakenDuringAPause`.
- **Cost.** None that is known.
