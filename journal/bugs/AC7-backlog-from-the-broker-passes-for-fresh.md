# AC7: backlog from the broker passes for fresh

State: open

Known issue (Switching): Backlog from the broker passes for fresh.

Found by a model-run test of version 5, on real hosts.

- **Steps.** MQTT meters with no time_key. Every line from the broker is too thin, so messages queue. A sag of 3 s
- **How it shows.** No trip or page in the sag, and a trip 18 s after it
- **What is right.** Stale readings, and a page
- **Cause, by reading.** mqtt/session.go `listen` takes any packet for life, and never times a ping's answer, which would show the delay
- **Tests.** None yet.
