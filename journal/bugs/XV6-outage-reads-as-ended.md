# XV6: a lasting outage reads as ended

State: open

Known issue (Watching): The console's history shows an outage as over once no more rounds are tried, although the header says that voting has stopped.

Found by a model-run test of the console.

- **How it showed.** After 25 min the history said "for 3 min".
- **Cause.** An outage ends at its last round.
- **Fix.** None has been tried.
- **Cost.** None that is known.
- **Tests.** None yet.
