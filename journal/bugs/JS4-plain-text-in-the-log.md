# JS4: the HTTP server put plain text in a JSON log

State: fixed

Found by a model-run test on real hosts.

- **How it showed.** With no file descriptor left, the log got lines of `http: Accept error`.
- **Cause.** The server used Go's default logger. So did its failed TLS handshakes, and the gateway's server for metrics. Those lines also went past the log's queue, and would have waited for a stalled reader.
- **Fix.** A host and a gateway make their own log the default one, so every library's line is a warning in it. A setting for each server would have missed the HTTP clients, and the next server.
- **Test.** `TestLogIsJSONEvenWhenTheHTTPServerComplains`, for the host.
