package host

import (
	"log/slog"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
)

// troubles holds what the host's status is to say, from before there is an API to say it.
type troubles struct {
	mu     sync.Mutex
	told   map[string]string
	server *api.Server
}

// setTrouble logs a trouble that is new, and shows it in the status until it is set to nothing.
func (h *incarnation) setTrouble(about, words string) {
	if h.show(about, words) && words != "" {
		h.env.Log.Error("trouble", slog.String("with", about), slog.String("cause", words))
	}
}

func (t *troubles) show(about, words string) (changed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.told == nil {
		t.told = map[string]string{}
	}
	changed, t.told[about] = t.told[about] != words, words
	if t.server != nil {
		t.server.SetTrouble(about, words)
	}
	return changed
}

func (t *troubles) showOn(server *api.Server) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.server = server
	for about, words := range t.told {
		server.SetTrouble(about, words)
	}
}
