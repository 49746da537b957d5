package link

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"net"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
)

const (
	// greetingTimeout allows for a link with a round trip of several seconds.
	greetingTimeout = 30 * time.Second
	// manifestTimeout allows for a large manifest on a slow link.
	manifestTimeout = 5 * time.Minute
	// strangerManifestBytes bounds each change that a peer which is no neighbour yet may bring to show that it belongs.
	strangerManifestBytes = 1 << 20
)

// protocol names what hosts speak to each other. Hosts that differ in it refuse each other's links, and blame nobody.
// Raise it whenever a host sends something that the last release takes for malformed.
// It is a variable so that a test can link a build which speaks another.
var protocol = "qmesh/9"

// dialledProtocols also names the last release's, only so that a dialler can say that its neighbour speaks it.
var dialledProtocols = []string{protocol, frozenGreeting, "qmesh/8"}

var (
	errOtherProtocol = errors.New("the neighbour runs another release; upgrade all hosts to the same one")
	errNoManifests   = errors.New("the peer did not send the manifests that it claims")
	errStalled       = errors.New("the address takes the connection, but the handshake does not finish: the neighbour is stalled, or the path loses large packets; " + mtuCure)
)

// newTLSConfig presents the host's key in a certificate that it signed itself.
// No authority or clock judges it: greet compares the peer's key with the manifest.
func newTLSConfig(seed keys.Seed) (*tls.Config, error) {
	private := ed25519.PrivateKey(seed.Ed25519())
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // See above.
		NextProtos:                  []string{protocol, frozenGreeting},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

func (l *Links) accept(listener net.Listener) {
	for {
		raw, err := listener.Accept()
		if l.ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
			if raw != nil {
				_ = raw.Close() // Nothing was written.
			}
			return
		} else if err != nil {
			l.log.Warn("cannot accept a connection", "error", err)
			time.Sleep(redialFirst)
			continue
		}
		greeting, cancel := context.WithCancel(l.ctx)
		l.lobby.enter(raw, cancel)
		l.running.Go(func() {
			defer l.lobby.leave(raw)
			if c, err := l.greet(greeting, raw, nil); err != nil {
				l.log.Debug("refused a connection", "from", raw.RemoteAddr(), "error", err)
			} else {
				l.Post(func() { l.adopt(c) })
			}
		})
	}
}

// greet turns a socket into a connection to a neighbour, or closes it. It gives up when ctx ends.
// dial is nil for a socket that was accepted.
func (l *Links) greet(ctx context.Context, raw net.Conn, dial *attempt) (*connection, error) {
	c := &connection{began: l.env.Now()}
	watched := watchedConn{raw, l, c}
	secure := tls.Server(watched, l.tls)
	if dial != nil {
		config := l.tls.Clone()
		config.NextProtos = dialledProtocols
		secure, c.rank = tls.Client(watched, config), dial.rank
	}
	c.Conn, c.socket = secure, raw
	c.ctx, c.close = context.WithCancel(l.ctx)
	l.running.Add(1)
	context.AfterFunc(c.ctx, func() {
		defer l.running.Done()
		_ = raw.Close() // Closing the TLS layer would wait to say farewell.
	})
	defer context.AfterFunc(ctx, c.close)()
	timeout := time.AfterFunc(greetingTimeout, c.close)
	defer timeout.Stop()
	if err := l.introduce(c, secure, timeout, dial); err != nil {
		l.noteBranch(c.peerKey, err)
		if c.ctx.Err() != nil {
			err = errStalled
		}
		c.close()
		return nil, err
	}
	c.dialledByLower = (dial != nil) == (l.self < c.peer)
	return c, nil
}

// introduce finds out who the peer is. Whoever has newer manifests hands them
// over first, since they may be what makes the two hosts neighbours.
func (l *Links) introduce(c *connection, secure *tls.Conn, timeout *time.Timer, dial *attempt) error {
	if err := secure.HandshakeContext(c.ctx); err != nil {
		return err
	}
	theirs := secure.ConnectionState().NegotiatedProtocol
	if theirs != protocol && theirs != frozenGreeting {
		return fmt.Errorf("%w: it speaks %q, and this host %q", errOtherProtocol, theirs, protocol)
	}
	timeout.Reset(greetingTimeout)
	key, ok := secure.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return errors.New("the peer's key is not Ed25519")
	}
	c.peerKey = keys.Public(key)
	c.trickle = l.trickleOf(c.peerKey)
	c.sleep(c.trickle.charge(greetingBytes))
	m := l.Manifests.Chain().Latest()
	if dial != nil {
		if err := dial.answeredBy(c.peerKey, l.Manifests.Chain()); err != nil {
			return err
		}
	}
	if theirs == frozenGreeting {
		return l.greetOtherRelease(c.ctx, secure, c.peerKey, dial)
	}
	claimed, err := l.exchangeHellos(c)
	if err != nil {
		return err
	}
	c.manifestLimit = strangerManifestBytes
	// One greeting of each neighbour may bring more, or a neighbour could fill memory with many at once.
	if peer, member := change.Member(m, c.peerKey, c.succession); member && m.Linked(l.self, peer) {
		if _, taken := l.greeted.LoadOrStore(peer, true); !taken {
			defer l.greeted.Delete(peer)
			l.lobby.recognise(c.socket)
			c.manifestLimit = manifest.MaxBytes
		}
	}
	if err := l.catchUp(c, timeout, claimed); err != nil {
		if apart, ok := errors.AsType[*branchError](err); ok {
			// A peer with fewer manifests cannot see it from the hello.
			_, _ = c.Write(appendMessage(nil, kindHolds, apart.ours.encode()))
		}
		return err
	}
	m = l.Manifests.Chain().Latest()
	c.peer, ok = m.HostByKey(c.peerKey)
	if !ok || !l.admits(m, c) {
		l.tellWhy(c, timeout)
		return fmt.Errorf("key %v is not a neighbour's in manifest %d", c.peerKey, m.Number)
	}
	c.manifestLimit = manifest.MaxBytes
	return l.bringUpToDate(c, timeout, func(uint64) bool { return true })
}

// catchUp takes the manifests that a peer claims, and makes sure that both ends then agree on them.
func (l *Links) catchUp(c *connection, timeout *time.Timer, claimed edition) error {
	chain := l.Manifests.Chain()
	if _, member := change.Member(chain.Latest(), c.peerKey, c.succession); l.Vet != nil && !member {
		if err := l.catchUpFromNewcomer(c, timeout, chain, claimed); err != nil {
			return err
		}
	}
	for l.Manifests.Chain().Latest().Number < claimed.number {
		file, err := l.readManifest(c, timeout)
		if err == nil {
			err = l.install(c, file)
		}
		if err != nil {
			return err
		}
	}
	return l.compare(claimed)
}

// catchUpFromNewcomer takes all the manifests that a peer sends or none, since the first may make it a member.
// It sends fewer than it claims if one of them ends this host's key.
func (l *Links) catchUpFromNewcomer(c *connection, timeout *time.Timer, held *manifest.Chain, claimed edition) error {
	longer := held
	for longer.Latest().Number < claimed.number {
		file, err := l.readManifest(c, timeout)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if err := c.noteManifest(file); err != nil {
			return l.refuse(c, err)
		}
		switch next, err := longer.Extend(file); {
		case err == nil:
			longer = next
		case !errors.Is(err, manifest.ErrHeld):
			return l.refuse(c, err)
		}
	}
	if longer == held {
		return nil
	}
	err := l.Vet(c.ctx, longer, held.Latest().Number)
	for number := held.Latest().Number + 1; err == nil && number <= longer.Latest().Number; number++ {
		var file []byte
		if file, err = longer.Kept(number); err == nil {
			err = l.Manifests.Install(file)
		}
	}
	if err != nil {
		return l.refuse(c, err)
	}
	return nil
}

func (l *Links) readManifest(c *connection, timeout *time.Timer) ([]byte, error) {
	timeout.Reset(manifestTimeout)
	switch k, body, err := c.readMessage(); {
	case err != nil || k == kindManifest:
		return body, err
	case k == kindHolds:
		return nil, cmp.Or(l.compareMessage(body), errNoManifests)
	}
	return nil, errNoManifests
}

// exchangeHellos returns the peer's newest manifest.
func (l *Links) exchangeHellos(c *connection) (edition, error) {
	m := l.Manifests.Chain().Latest()
	network := m.NetworkID()
	var hello wire.Writer
	hello.Raw(network[:])
	hello.Raw(edition{m.Number, m.Hash}.encode())
	hello.Fixed64(l.nonce)
	hello.Count(c.rank)
	hello.Bytes(l.reminderFor(c))
	l.putClocks(&hello)
	hello.Bytes(l.Succession())
	if _, err := c.Write(appendMessage(nil, kindHello, hello)); err != nil {
		return edition{}, err
	}
	k, body, err := c.readMessage()
	if err != nil {
		return edition{}, err
	}
	var theirs keys.Hash
	r := wire.NewReader(body) // Later versions may add fields.
	r.Fill(theirs[:])
	claimed := readEdition(r)
	c.peerNonce = r.Fixed64()
	c.rank = max(c.rank, r.Below(math.MaxUint16)) // Only the end that dialled knows it.
	if r.Left() > 0 {
		c.reminder = slices.Clone(r.Bytes(maxReminder))
	}
	if r.Left() > 0 {
		c.peerClocks = l.readClocks(r, c.began)
		c.succession = slices.Clone(r.Bytes(change.SuccessionBytes))
	}
	if k != kindHello || r.Err() != nil || claimed.number == 0 {
		return edition{}, errors.New("the peer's greeting is malformed")
	}
	if theirs != network {
		return edition{}, fmt.Errorf("the peer belongs to network %v", theirs)
	}
	c.received = m.Number
	c.peerHolds.Store(claimed.number)
	return claimed, nil
}
