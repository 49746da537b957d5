# XV2: frozen agents look well while no round is held

State: open

Known issue (Watching): While an authority holds no rounds, its status stays good even if all its agents have stopped.

Found by a model-run test of the console.

- **How it showed.** The header stayed green.
- **Cause.** An agent is judged only by motions that it leaves unanswered.
- **Fix.** None has been tried. A frozen agent and an idle one send the same, so it needs a sign of life in the agents' API, which released clients do not give.
- **Cost.** None that is known.
- **Tests.** The expected failure `TestAgentsThatStopWhileNoRoundIsHeldNeedAttention`.
