package gateway_test

import (
	"github.com/quarantine-mesh/qmesh/internal/gateway"
	"github.com/quarantine-mesh/qmesh/internal/gateway/convert"
)

// The converter imports the gateway, so the bench can get it only from here.
func init() {
	gateway.Converted = func(f gateway.File) ([]byte, error) {
		r, err := convert.File(f)
		return r.Text, err
	}
}
