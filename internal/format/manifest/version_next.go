//go:build qmesh_nextformat

package manifest

// Version is one ahead in the build with which tests rehearse an upgrade. Its
// formats are laid out like the last, but no signature is valid under both.
const Version = 3
