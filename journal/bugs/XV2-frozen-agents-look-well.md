# XV2: frozen agents look well while no round is held

State: partly fixed

Known issue (Watching): While an authority holds no rounds, its status misses an agent that has never connected, or that is frozen behind a proxy or on a stream of HTTP/1.

Found by a model-run test of the console.

- **How it showed.** With every gateway frozen and no order, the header stayed green.
- **Cause.** An agent was judged only by motions that it left unanswered.
- **Wrong guess.** That released clients give no sign of life. Each client of HTTP/2 answers a ping, and a frozen one does not.
- **Fix.** The host pings a connection that has been quiet for 10 s, and never closes it for that. An agent that has once followed motions counts as silent after 30 s with no follow on a connection that answers. The store notes who has listened, so a restart hides nobody. With too few left, voting *may* have stopped, unless a round was won just now. It is no sure stop, since `qmesh vote` connects only to vote.
- **Cost.** A ping in 10 s on each idle connection, and a row for each agent. Somebody who votes by hand now and then is listed in between.
- **What stays.** A proxy answers pings itself, and HTTP/1 has none: an agent there that polls is covered. To count agents that have never connected would have every network need attention while it is commissioned, and was not built.
- **Tests.** `TestStatusNamesFrozenAndEndedAgentsWhileNoRoundIsHeld` and `TestAgentsThatStopWhileNoRoundIsHeldNeedAttention`. `TestAgentsThatHaveNeverListenedNeedAttention` is the expected failure.
