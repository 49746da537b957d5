// Package pace decides how long work may wait for more of its kind, so that a busy stream shares
// each wake-up, write or sync among many messages while a quiet one waits for nothing.
package pace

import "time"

// perItem is the pause that each item in a batch earns. Above 200 items a second the batches, and
// so the pauses, grow until they reach their limit; below that they shrink to a single item.
const perItem = 5 * time.Millisecond

// Pause returns how long after a batch of n items the next one is due, up to limit.
func Pause(n int, limit time.Duration) time.Duration {
	return min(time.Duration(n)*perItem, limit)
}
