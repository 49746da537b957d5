# LO7: readmitted voters called saved slots empty

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** Four of five voters got new machines, with a forced handover, while the fifth was down. Saved slots read `empty`, and their ids were saved again. spec/limits.md promises that they are refused.
- **Cause.** A machine that has never run passed for a founder of the first term, and a quorum of founders needs nobody else.
- **Fix.** Only members whose key continues that term's count for this quorum.
- **Test.** `TestReadmittedMachinesDoNotPassForTheFirstTermsFounders`
- **Cost.** If a quorum is readmitted before anything was saved, undated ids are refused for a day all the same.
