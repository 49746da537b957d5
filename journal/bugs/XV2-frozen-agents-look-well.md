# XV2: frozen agents look well while no round is held

State: open

Known issue (Watching): While an authority holds no rounds, its status stays good even if all its agents have stopped.

Found by a model-run test of the console.

- **How it showed.** The header stayed green.
- **Cause.** An agent is judged only by motions that it leaves unanswered.
- **Fix.** None has been tried.
- **Cost.** None that is known.
- **Tests.** None yet.
