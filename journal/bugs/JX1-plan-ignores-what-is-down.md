# JX1: `plan` and `draft` ignored what was down or quarantined

State: fixed

Found by a model-run test of version 6.

- **How it showed.** With one host down, one removed and one confined, `plan --stop A,B` promised a host to spare. Both authorities then lost their quorum.
- **Cause.** Both commands read only the office's files, and did not say so.
- **Fix.** `survey.WhatIf` is one pure function of a manifest, a condition and the hosts to stop. Given a host, both commands take the condition from its status: hosts, links and agents. `plan` takes its manifest too, since the files may hold what is only planned. With no host they say that they assume a sound mesh.
- **A host that cannot know** has just started, is quarantined, hears nothing, or reaches under half of the mesh. So has one whose cut has just healed: it takes a dead host for well until the neighbours repeat their reports. `plan` refuses it. `draft` says that the effect is not known, and still writes the file, since nothing may hold up a revocation.
- **Confined hosts** do carry, but are proved cheats. To count on them would reassure, and to ignore them would call a working authority down. So that case fails, with words of its own.
- **Not counted.** Suspects, which have no proof against them. The agents of an authority in which none at all runs: the answer then says that voting may have stopped.
- **Tests.** `TestPlanCountsWhatIsDownAndQuarantined`, `TestPlanTakesNoAnswerFromAHostThatCannotKnow` and `TestDraftCountsWhatIsDownAndQuarantined`.
