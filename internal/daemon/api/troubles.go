package api

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// SetTrouble has the host's status report what is wrong with one of its settings, or no longer if the words are empty.
func (s *Server) SetTrouble(setting, words string) {
	s.loop.Do(func(*node.Node) {
		s.troubles[setting] = validText(words)
		if words == "" {
			delete(s.troubles, setting)
		}
	})
}

// withTroubles adds them to a status's concerns. Only the loop may call it.
func (s *Server) withTroubles(concerns []string) []string {
	return append(slices.Sorted(maps.Values(s.troubles)), concerns...)
}
