# IR2: voters signed that a pruned tally had never been saved

State: fixed

Found by a model-run check of what clients saw, on real hosts.

- **How it showed.** With `--archive-keep 3s`, a quorum left the bits of saved slots clear, while the same host read them as saved.
- **Cause.** `testify` set a bit for an outcome that the voter held, and took no account of marks.
- **Fix.** A voter sets the bit of each archived slot. It also signs which bits have only that reason. No mark passes a tally in force, so `Confirm` verifies only the others: `verify.Testimony.Unpruned`.
- **Cost.** Up to 1 KiB more in an answer that covers archived slots. A program of version 7 refuses such an answer, so its gateway holds that close until it is upgraded. Other answers are unchanged.

| Option | Why not |
| --- | --- |
| Only set the bits | A mark covers empty slots too, which have no outcome to show. No gateway would close across one |
| Skip what the host calls archived | It could say that of an order in force |
| Skip by the age of the slot | A short `--archive-keep` prunes slots that are younger than the longest validity |

A host can still hide an order that has expired and been pruned, as [K10](K10-gateway-knows-manifests-only-from-its-host.md) says.

**Tests.** `TestPrunedTallyIsNotRuledOutAndIsToldFromOneInForce`, and two cases of `TestOnlyAQuorumsAnswersToItsOwnQuestionConfirmAnOrder`.
