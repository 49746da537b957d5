package switchgear

// Resume lets a shed that is ordered again go on where the last order of its event has ended. A trip that the device has accepted
// is repeated only if the breaker reads closed, or a slow line would spend each order on the same breakers.
func (o *Output) Resume(t *Task) {
	if t.Kind != Shed || t.Stage != Due || t.ByHand || t.Stranger || o.Sense != Contact || o.Level || o.Once || o.Toggles || o.Relayed {
		return
	}
	for _, other := range o.sameEvent(t) {
		if other.Accepted && other.sent.After(o.closed) && o.low.Sub(other.sent) < o.Within {
			t.Stage, t.Accepted, t.sent = Sent, true, other.sent
		}
	}
}
