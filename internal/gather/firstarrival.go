//go:build qmesh_firstarrival

package gather

// weighted is off, so calm replies retrace the call's flood.
const weighted = false
