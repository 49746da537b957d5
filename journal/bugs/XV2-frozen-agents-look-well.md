# XV2: frozen agents look well while no round is held

State: limit

Known issue (Watching): While an authority holds no rounds, its status misses an agent that is frozen behind a proxy or on a stream of HTTP/1.

Found by a model-run test of the console.

- **How it showed.** With every gateway frozen and no order, the header stayed green.
- **Cause.** An agent was judged only by motions that it left unanswered.
- **Wrong guess.** That released clients give no sign of life. Each client of HTTP/2 answers a ping, and a frozen one does not.
- **Fix.** The host pings a connection that has been quiet for 10 s, and never closes it for that. A voting agent counts as silent after 30 s with no vote, and no follow on a connection that answers. With too few left, voting *may* have stopped, unless a round was won just now. It is no sure stop, since `qmesh vote` connects only to vote.
- **Cost.** A ping in 10 s on each idle connection, and a report from each host that has such an agent. A network needs attention until its agents run. Somebody who votes by hand now and then is listed in between.
- **What stays.** A proxy answers pings itself, and HTTP/1 has none: an agent there that polls is covered.
- **Version 6** counted only agents that had once listened, so that a new network needed no attention. It was then green with no agent at all. Counting all deleted the store's table of listeners.
- **Tests.** `TestStatusNamesFrozenAndEndedAgentsWhileNoRoundIsHeld`, `TestAgentsThatStopWhileNoRoundIsHeldNeedAttention` and `TestAgentsThatHaveNeverListenedNeedAttention`.
