// Package endpoint reads the address of a host's API, the same way for the host and for its clients.
package endpoint

import (
	"net"
	"strings"
)

// Endpoint is an address as package net takes it.
type Endpoint struct{ Network, Address string }

// Parse reads "unix:PATH" or "HOST:PORT". Anything else is taken for a socket's path.
func Parse(address string) Endpoint {
	path, unix := strings.CutPrefix(address, "unix:")
	if _, _, err := net.SplitHostPort(address); unix || err != nil || strings.Contains(address, "/") {
		return Endpoint{"unix", path}
	}
	return Endpoint{"tcp", address}
}

// Local reports whether only this machine can reach the endpoint, so that it needs no TLS.
func (e Endpoint) Local() bool {
	host, _, _ := net.SplitHostPort(e.Address)
	return e.Network == "unix" || host == "localhost" || net.ParseIP(host).IsLoopback()
}

// String returns what Parse reads.
func (e Endpoint) String() string {
	if e.Network == "unix" {
		return "unix:" + e.Address
	}
	return e.Address
}
