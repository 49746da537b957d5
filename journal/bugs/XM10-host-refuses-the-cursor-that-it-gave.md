# XM10: host refuses the cursor that it gave

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. 2,400 JSON agents send to one receiver in 15 sessions each, as 12,000 would in three. It follows rule 4.
- **How it shows.** After 31,302 of 36,000 messages, `Receive` refuses the host's own cursor as over 4 MiB.
- **What is right.** All messages, or a refusal at the senders past "21,504 a receiver".
- **Cause.** `Limits.ListRoom` (room/room.go) gives each pair 36 sessions whatever the cursor has, so nothing bounds the total.
- **Fix.** A cursor has at most 49,152 entries and 98,304 gaps. The few sessions that each pair is sure of get fewer near that bound. A call that can hold a cursor may have 20 MiB, which is the longest one as JSON.
- **Cost.** One call of an agent can hold 20 MiB of its host's memory, where it was 4.
- **Tests.** `TestHostTakesTheLongestCursorThatItCanGive`, `TestPairsThatEachTakeAllTheyMayLeaveACursorThatAHostTakes`.
