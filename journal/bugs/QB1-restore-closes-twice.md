# QB1: one restore closed a breaker twice

State: fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** Two authorities saved the same restore, the older one last. The breaker had tripped after the first close, and got another.
- **Cause.** Once the older order came, the newer counted as a repeat and was dropped, with its progress.
- **Fix.** The orders for one restore stay together, and the output goes on with the one that it began on (`encore.go`).
- **Test.** `TestRestoreClosesWhatAShedOpenedOnce`.
- **Cost.** None.
- **Wrong guess.** At first the output also stayed with a later order for which it had sent nothing. The seeded test showed that, at seed 2262.
