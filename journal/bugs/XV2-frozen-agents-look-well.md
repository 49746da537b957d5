# XV2: frozen agents look well while no round is held

State: limit

Known issue (Watching): While an authority holds no rounds, its status misses an agent that is frozen behind a proxy that adds no header of its own, such as `Via`.

Found by a model-run test of the console.

- **How it showed.** With every gateway frozen and no order, the header stayed green.
- **Cause.** An agent was judged only by motions that it left unanswered.
- **Wrong guess.** That released clients give no sign of life. Each client of HTTP/2 answers a ping, and a frozen one does not.
- **Fix.** The host pings a connection that has been quiet for 10 s, and never closes it for that. A voting agent counts as silent after 30 s with no vote, and no follow on a connection that answers. With too few left, voting *may* have stopped, unless a round was won just now. It is no sure stop, since `qmesh vote` connects only to vote.
- **Cost.** A ping in 10 s on each idle connection, and a report from each host that has such an agent. A network needs attention until its agents run. Somebody who votes by hand now and then is listed in between.
- **Second fix.** A proxy answers pings itself, and HTTP/1 has none. A host now reports an agent on such a stream as not checked, once it has not voted for 30 s. If no option could win without those, the spare is `?`, and `status` says why. An agent that polls is covered on any transport.
- **Its cost.** An idle authority whose agents mostly stream over HTTP/1 or through a proxy needs attention, and their hosts repeat a report.
- **What stays.** A proxy that answers pings and adds no header sends the host the very bytes that a sound agent would. No fix is possible without a new duty for agents.
- **Version 6** counted only agents that had once listened, so that a new network needed no attention. It was then green with no agent at all. Counting all deleted the store's table of listeners.
- **Tests.** `TestSpareIsUnknownWhileItHangsOnAgentsThatNoPingReaches`, `TestStatusNamesFrozenAndEndedAgentsWhileNoRoundIsHeld`, `TestAgentsThatStopWhileNoRoundIsHeldNeedAttention` and `TestAgentsThatHaveNeverListenedNeedAttention`.
