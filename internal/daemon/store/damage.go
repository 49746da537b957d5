package store

import "log/slog"

// damage is the one way in which the store says that something which it had synced is gone. Only Open and the loop use it.
type damage struct {
	log   *slog.Logger
	first string
	tell  func(cause string)
}

func (d *damage) lost(cause string, details ...any) {
	d.log.Error("the store is damaged, and may have lost what it had saved", append([]any{"cause", cause}, details...)...)
	if d.first == "" {
		d.first = cause
		if d.tell != nil {
			d.tell(cause)
		}
	}
}

// OnLoss calls tell once damage has cost the store something that it had synced: at once, if opening it showed that.
func (s *Store) OnLoss(tell func(cause string)) {
	s.damage.tell = tell
	if s.damage.first != "" {
		tell(s.damage.first)
	}
}
