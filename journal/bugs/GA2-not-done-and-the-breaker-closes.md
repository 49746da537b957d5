# GA2: `qmesh close` said NOT DONE, and the breaker then closed

State: fixed

Found by a model-run test on real hosts: the device refused for some seconds, and the command was interrupted or its host killed.

- **Cause.** Every error of `open`, `close`, `stand-down` and `resume` began with those words, even after the tally.
- **Fix.** Only a refusal says so. All else says `NOT KNOWN`, and that it may still take effect. A host that stops waiting no longer answers as if the directive had expired.
- **Test.** `TestCommandThatIsCutShortDoesNotSayThatItsBreakerIsNotSwitched`.
