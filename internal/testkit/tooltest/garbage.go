package tooltest

import "runtime/debug"

// Tests keep little, so collecting at the usual pace would take up to a fifth of their time.
func init() { debug.SetGCPercent(400) }
