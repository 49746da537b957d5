# FQ17: `draft` swapped keys and left hosts out silently, and the review missed changes

State: fixed

**Found** by a model-run test of the playbooks.

| What showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two machines that were enrolled under each other's names both halted | Nothing asked whose key it had been | `CheckNew` refuses it | `TestHostsCannotTakeEachOthersKeys` |
| A host that returned with its old key was left out without a word | A spent key was passed over in silence | `draft` names the host, and what to do | `TestRevokedHostComesBackOnlyByNameAndTheDraftSaysSo` |
| "Nothing changes", as a proposer lost 40 authorities | The words stood for an empty list of totals | They are said only if no fact changes. Removed proposers and other openers are risks | `TestOnlyADraftThatChangesNothingIsSaidTo` |

**Cost.** `draft` refuses some input that it took.
