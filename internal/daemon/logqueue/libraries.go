package logqueue

import "log/slog"

// TakeLibraries turns what libraries print through Go's default logger, such as an HTTP server's errors, into warnings of a log.
// They would otherwise be plain text, and wait for its reader. It holds for the whole process.
func TakeLibraries(log *slog.Logger) {
	slog.SetLogLoggerLevel(slog.LevelWarn)
	slog.SetDefault(log)
}
