package link

import (
	"crypto/tls"
	"errors"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
)

func TestHostsOfTwoReleasesRefuseEachOtherAndSayWhy(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) { wantRefusal(t, "qmesh/8") })
}

func wantRefusal(t *testing.T, earlier string) {
	t.Helper()
	m := newMesh(t, "a-b")
	a := m.start(t, 0, m.Secrets[0].Signing, m.Chain)
	old, err := newTLSConfig(m.Secrets[1].Signing)
	if err != nil {
		t.Fatal(err)
	}
	old.NextProtos = []string{earlier}
	go func() {
		for {
			raw, err := m.listeners[1].Accept()
			if err != nil {
				return
			}
			_ = tls.Server(raw, old).Handshake() // The dialler's verdict is what counts.
			_ = raw.Close()
		}
	}()
	if _, err := a.links.dial(t.Context(), &attempt{peer: 1, address: m.listeners[1].Addr().String()}); !errors.Is(err, errOtherProtocol) || !strings.Contains(err.Error(), earlier) {
		t.Errorf("dialling the older host gave %v", err)
	}
	if _, err := m.dialTLS(0, old); err == nil || !strings.Contains(err.Error(), "no application protocol") {
		t.Errorf("the older host's dial gave %v", err)
	}
}
