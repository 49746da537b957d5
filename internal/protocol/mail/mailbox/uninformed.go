package mailbox

// mayBeCulprits reports whether a run must wait because this host has a blank store, and so may have forgotten a proof against its sender.
func (m *Mailbox) mayBeCulprits(r *inRun) bool {
	return !m.env.Standing.Informed() && r.key != m.env.Signer.Public()
}

func (m *Mailbox) offerAll() {
	for _, lane := range m.in.list {
		lane.offer()
	}
}
