package outstation_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/master"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// door is a listener in memory.
type door struct {
	callers chan net.Conn
	closing sync.Once
}

func (d *door) Addr() net.Addr { return nil }

func (d *door) Close() error {
	d.closing.Do(func() { close(d.callers) })
	return nil
}

func (d *door) Accept() (net.Conn, error) {
	if conn, open := <-d.callers; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (d *door) knock(near, far net.Conn) net.Conn {
	d.callers <- far
	return near
}

func TestStrangersAndCrowdsAreTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &door{callers: make(chan net.Conn)}
		go func() { tooltest.Must(0, start(plain).Serve(t.Context(), d)) }()
		turnedAway := func(conn net.Conn) bool {
			_ = conn.SetDeadline(time.Now().Add(time.Millisecond))
			_, err := conn.Read(make([]byte, 1))
			return errors.Is(err, io.EOF)
		}
		if !turnedAway(d.knock(net.Pipe())) {
			t.Error("an address that is not listed keeps its connection")
		}
		for n := range 40 {
			if turnedAway(d.knock(rtu.Pipe())) != (n >= 32) {
				t.Error("connection", n)
			}
		}
		time.Sleep(time.Minute)
		if turnedAway(d.knock(rtu.Pipe())) {
			t.Error("callers that say nothing keep their places")
		}
	})
}

func TestOverTLSOnlyAMasterWithACertificateReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		template := &x509.Certificate{DNSNames: []string{"outstation"}, NotAfter: time.Now().Add(time.Hour)}
		der, pool := tooltest.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)), x509.NewCertPool()
		pool.AddCert(tooltest.Must(x509.ParseCertificate(der)))
		certificates := []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}

		o, d := start(plain), &door{callers: make(chan net.Conn)}
		o.Set(megawatts, 26.5)
		listener := tls.NewListener(d, &tls.Config{Certificates: certificates, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert, SessionTicketsDisabled: true})
		go func() { tooltest.Must(0, o.Serve(t.Context(), listener)) }()
		for _, shown := range [][]tls.Certificate{nil, certificates} {
			channel := master.NewChannel(func(ctx context.Context, _ time.Duration) (net.Conn, error) {
				conn := tls.Client(d.knock(rtu.Pipe()), &tls.Config{Certificates: shown, RootCAs: pool, ServerName: "outstation"})
				return conn, conn.HandshakeContext(ctx)
			})
			var values []master.Value
			err := channel.Session(master.Config{Master: 1, Outstation: 10, Timeout: time.Second}).Read(t.Context(), []dnp3.Point{megawatts}, func(read []master.Value) { values = read })
			if read := err == nil && values[0].Value == 26.5; read != (shown != nil) {
				t.Errorf("with %d certificates: %v, %v", len(shown), values, err)
			}
			channel.HangUp()
		}
	})
}
