package field

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// tsharkComplaints matches each packet that tshark cannot decode whole, or finds fault with.
const tsharkComplaints = "_ws.malformed || dnp3.hdr.CRC.incorrect || dnp3.data_chunk.CRC.incorrect || " +
	"dnp3.invalid_length || dnp3.num_items_neg || dnp3.num_items_invalid || dnp3.unknown_object"

// capture relays connections to an outstation, and keeps their bytes for tshark.
type capture struct {
	address string

	mu sync.Mutex
	// dump is the input of text2pcap.
	dump bytes.Buffer
}

// direction notes the bytes that go one way.
type direction struct {
	*capture
	mark string
}

func (d direction) Write(b []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	fmt.Fprintf(&d.dump, "%s\n000000 % x\n", d.mark, b)
	return len(b), nil
}

func newCapture(t *testing.T, outstation string) *capture {
	listener := tooltest.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	c := &capture{address: listener.Addr().String()}
	relay := func(to, from net.Conn, mark string) {
		_, _ = io.Copy(to, io.TeeReader(from, direction{c, mark}))
		_ = to.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", outstation); err == nil {
				go relay(far, near, "I")
				go relay(near, far, "O")
			} else {
				_ = near.Close()
			}
		}
	}()
	return c
}

// matching returns tshark's line for each packet so far that matches a display filter.
func (c *capture) matching(t *testing.T, filter string) string {
	path := filepath.Join(t.TempDir(), "dnp3.pcap")
	convert := exec.Command("text2pcap", "-D", "-T", "40000,20000", "-", path)
	c.mu.Lock()
	convert.Stdin = strings.NewReader(c.dump.String())
	c.mu.Unlock()
	tooltest.Must(convert.Output())
	var complaint bytes.Buffer
	tshark := exec.Command("tshark", "-n", "-r", path, "-Y", filter)
	tshark.Stderr = &complaint
	lines, err := tshark.Output()
	if err != nil {
		t.Fatal(err, &complaint)
	}
	return string(lines)
}

// wantDecoded checks that tshark finds no fault, and a packet for each filter.
func (c *capture) wantDecoded(t *testing.T, filters ...string) {
	t.Helper()
	if bad := c.matching(t, tsharkComplaints); bad != "" {
		t.Errorf("tshark finds fault with:\n%s", bad)
	}
	for _, filter := range filters {
		if c.matching(t, filter) == "" {
			t.Errorf("tshark finds no packet with %s", filter)
		}
	}
}
