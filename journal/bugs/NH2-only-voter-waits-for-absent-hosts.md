# NH2: a new authority of one voter saved nothing while a standby or an archiver was absent

State: fixed

Found by a model-run test of the changes to history. The fix of [FH13](FH13-only-voter-denies-archivers.md) brought it in.

**Cause.** A first start looked like a lost disk, so the voter waited for all who could hold its history.

**Fix.** An only voter leaves a trace on its neighbours' disks (`history/lone.go`), and with helpers it votes only once half of them have one. So if over half have none, it has never voted, and it begins.
They must also be over half of the neighbours that it had when the term was made. It calls itself whole only once the helpers and over half of its neighbours have answered.

**Tests.** `history/lone_test.go`.

**Cost.** An only voter sends each neighbour a request for each tally, four a second at most, and the neighbour syncs. With a new disk and helpers it needs half of its neighbours, or over half while a helper is absent.
After any restart, its downtime reads `catching up` until over half have answered.

**Failed attempt.** At first one neighbour without a trace was enough after 2 s. If those with a trace were down, an id was saved again, and a restored disk called a saved slot empty.
