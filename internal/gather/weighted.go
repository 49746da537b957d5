//go:build !qmesh_firstarrival

package gather

// weighted says that openers name load-weighted trees.
const weighted = true
