package gateway

import (
	"fmt"
	"strings"
	"testing"
)

func TestCheckNamesWiringThatCannotWork(t *testing.T) {
	const tables = `
[device.spare]
protocol = "modbus"
address = "192.0.2.77:502"
[point.spare]
device = "spare"
at = "discrete 1"
[breaker.spare]
trip = { device = "spare", at = "coil 2", value = 1 }
position = { point = "spare", open = 1, closed = 0 }
`
	for _, c := range [][3]string{
		{"closed = 0", "closed = 2", "reads only 0 or 1"},
		{"coil 2", "coil 00002", "counts from 1"},
		{"192.0.2.77", "192.0.2.77/24", "is not a host and a port"},
	} {
		g, err := load(t, string(Example)+strings.Replace(tables, c[0], c[1], 1))
		if err != nil {
			t.Errorf("%s stops the gateway, whose other breakers could shed: %v", c[1], err)
		} else if err = g.Check(); !strings.Contains(fmt.Sprint(err), c[2]) {
			t.Errorf("%s: got %v, want %q", c[1], err, c[2])
		}
	}
}
