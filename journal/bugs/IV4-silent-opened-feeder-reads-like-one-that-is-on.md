# IV4: a silent feeder that was open by name read like one that was on

State: fixed

Found by a model-run test of the console.

- **How it showed.** Its host died, and the screen said only "silent".
- **Cause.** As [IV3](IV3-opened-feeder-has-no-load.md).
- **Fix.** It reads "last seen off", or "may be off" on a host that never saw it.
- **Test.** `TestFeederThatIsOpenByNameShowsItsLoadAndItsTimeAlsoOnceItIsSilent`.
