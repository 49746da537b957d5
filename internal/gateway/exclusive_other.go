//go:build !linux

package gateway

// blind sees no other process, since that needs Linux.
type blind struct{}

func thisMachine() machine { return blind{} }

func (blind) hold(...any) bool       { return true }
func (blind) othersHold(...any) bool { return false }
func (blind) release()               {}
