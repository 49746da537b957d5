# ZF9: a restore with another name got no rows

State: fixed

Found by a model-run test of the office's files.

- **How it showed.** It was saved, and closed nothing.
- **Cause.** Only the name `restore` was looked for.
- **Fix.** It is refused unless its own rows close each staged feeder. Giving it rows could close more than its author meant.
- **Cost.** The question must be renamed.
- **Tests.** `TestRestoreThatWouldCloseNothingIsRefused`. The case `restore-with-another-name-closes-nothing` passes.
