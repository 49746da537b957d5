package host

// keepOldKeys gives the cores the keys that this host has rotated out, until they are done with them.
func (h *incarnation) keepOldKeys() {
	signers, err := h.Folder.OldSigners()
	if err != nil {
		h.env.Log.Error("cannot read an old key; this host cannot help to end the terms that name it", "error", err)
	}
	h.env.OldSigners = signers
	h.env.OldKeysDone.Watch(func() {
		if err := h.Folder.DeleteOldKeys(); err != nil {
			h.env.Log.Error("cannot delete an old key; the next start tries again", "error", err)
		}
	})
}
