# IF5: a retained meter with a steady value was dropped in a sag

State: fixed

Found by a model-run test of other people's devices, on real hosts.

- **How it showed.** A live MQTT meter published with the retain flag every 2 s, and had no `time_key`. A steady 49.0 Hz never counted, so nothing was shed. It paged.
- **Cause.** A repeat that came over 1.5 s after the last message might be a bridge's, and began the run of three again. The next new value was then only the second.
- **Fix.** A new value counts if it is at least the third message in a row, since it is then newer than the message before it. A repeat counts if it keeps the pace at which the last new value came, within a quarter.
- **Test.** Four cases of `TestOnlyAFreshReadingCountsAndTheNewestByItsDate`.
- **Cost.** A bridge that begins to connect again and again just as the meter dies, at just the meter's pace, keeps its last value alive.
- **Not chosen.** To count every repeat within `max_age`. Any flapping bridge would keep a dead meter alive.
- **Limit.** A slow meter whose value has never changed sends just what such a bridge does, and stays unread until its first change. A sag is such a change.
