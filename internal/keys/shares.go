//go:build !qmesh_lists

package keys

import "github.com/quarantine-mesh/qmesh/internal/wire"

// Put appends the share.
func (s Share) Put(w *wire.Writer) { w.Raw(s[:]) }

// Read reads what Put wrote.
func (s *Share) Read(r *wire.Reader) { r.Fill(s[:]) }
