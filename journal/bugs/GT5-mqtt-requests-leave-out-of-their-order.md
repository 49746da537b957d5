# GT5: MQTT requests could leave out of the order of their numbers

State: fixed

- **How it showed.** `TestSlowSubscriptionsAndOneThatIsTooLongCostNoConnection` failed in 8 of 300 runs, with a second login.
- **Cause.** A request waits for as long as those with lower numbers are being answered. One that took its number early and left late saw no such answer, and ended a sound connection.
- **Fix.** A request takes its number and leaves in one turn. That test then passed 600 runs.
