package config

import "github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"

// Endpoint reads the value of the api or console setting.
func (f Folder) Endpoint(address string) endpoint.Endpoint {
	at := endpoint.Parse(address)
	if at.Network == "unix" {
		at.Address = f.Path(at.Address)
	}
	return at
}

// TLSFiles returns the paths of the API's certificate and key, or nothing if neither is set.
func (c Config) TLSFiles(f Folder) (certificate, key string) {
	if c.TLSCert == "" && c.TLSKey == "" {
		return "", ""
	}
	return f.Path(c.TLSCert), f.Path(c.TLSKey)
}
