# EG7: a hot transformer's breaker was closed by name

State: fixed

Found by a model-run test of switching and dispatching, on real hosts.

- **How it showed.** Hot oil, a `local` question, had shed a breaker whose gateway had no sensor. The voters read 100 degrees, and passed a close by name.
- **Cause.** Voters pass over local questions for such a close, and the gateway relied on them.
- **Fix.** That gateway holds the close back until the question's own restore has been saved.
- **Cost.** Its file must say `local = true`, as the voters' do.
- **Test.** `TestCloseByNameWaitsForTheRestoreOfALocalShedThatOnlyTheVotersMeasure`.
