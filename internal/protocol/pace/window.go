package pace

const windowSize = 1024

// Window knows exactly which of the newest sequence numbers have been seen, and
// takes all older ones as seen. Numbers never wrap. The zero value has seen none.
type Window struct {
	top  uint64
	bits [windowSize / 64]uint64
}

// Behind returns how far a number is below the highest that has been seen, or 0.
func (w *Window) Behind(n uint64) uint64 { return w.top - min(n, w.top) }

// TooOld reports whether a number has left the window.
func (w *Window) TooOld(n uint64) bool { return w.Behind(n) >= windowSize }

// Has reports whether a number counts as seen.
func (w *Window) Has(n uint64) bool {
	return w.TooOld(n) || n <= w.top && w.bits[n%windowSize/64]&(1<<(n%64)) != 0
}

// Add returns false if the number has been seen.
func (w *Window) Add(n uint64) bool {
	if w.Has(n) {
		return false
	}
	if n > w.top {
		for passed := range min(n-w.top, windowSize) {
			at := (n - passed) % windowSize
			w.bits[at/64] &^= 1 << (at % 64)
		}
		w.top = n
	}
	w.bits[n%windowSize/64] |= 1 << (n % 64)
	return true
}
