// Package pace decides how long work may wait for more of its kind, so that a busy stream shares
// each wake-up, write or sync among many messages while a quiet one waits for nothing.
// It also limits how often others may cause work.
package pace

import "time"

// fullBatch is how many items earn the whole pause. A stream that brings more than that in one
// pause stays at the limit; a slower one, or an agent that awaits each answer, gets a quarter of it.
const fullBatch = 4

// Pause returns how long after a batch of n items the next one is due, up to limit.
func Pause(n int, limit time.Duration) time.Duration {
	return limit * time.Duration(min(max(n, 1), fullBatch)) / fullBatch
}
