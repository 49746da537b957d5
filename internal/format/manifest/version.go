//go:build !qmesh_nextformat

package manifest

// Version is the newest format version that this build speaks.
const Version = 2
