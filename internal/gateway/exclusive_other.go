//go:build !linux

package gateway

// excludeOthers needs Linux.
func (g *Gateway) excludeOthers() (release func(), err error) { return func() {}, nil }
