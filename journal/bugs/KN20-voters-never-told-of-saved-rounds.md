# KN20: a busy voter was not told of the last rounds of a run

State: fixed

Seen in model-run lab runs under attack, and not traced there.

- **Cause,** by reading. A voter asked for a round that it may have missed only once, and only if it was calm then. If no later round came, that left the routine check, a minute later.
- **Fix.** It asks for all rounds after its last once it is calm.
- **Test.** `TestVoterThatMissedTheLastRoundsOfARunWhileItWasBusyAsksOnceItIsCalm`. The lab's runs were not repeated.
- **Cost.** Three small pages at the end of a run that ended under load.
