package link

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
)

// Hosts that share no protocol exchange the frozen greeting, and hang up. Every release must speak it as
// spec/releases.md has it, so this file uses none of the link's own framing.
const (
	frozenGreeting = "qmesh-greeting"
	maxFrozenBytes = 1 << 20
)

// Releases is the host's part in the frozen greeting. Any goroutine may call it.
type Releases interface {
	Word(ctx context.Context) upgrade.Word
	// Learn takes a notice that has been checked.
	Learn(manifest.Notice)
	Hear(from core.HostID, word upgrade.Word)
}

// salute is each end's first message.
type salute struct {
	network  keys.Hash
	holds    uint64
	word     upgrade.Word
	protocol string
}

func (s salute) encode() (w wire.Writer) {
	w.Raw(s.network[:])
	w.Uint(s.holds)
	s.word.Put(&w)
	w.Text(s.protocol)
	return w
}

func readSalute(r *wire.Reader) (s salute) {
	r.Fill(s.network[:])
	s.holds, s.word, s.protocol = r.Uint(), upgrade.ReadWord(r), r.Text(manifest.MaxName)
	return s
}

// greetOtherRelease always returns why there is no link.
func (l *Links) greetOtherRelease(ctx context.Context, peer io.ReadWriter, key keys.Public, dial *attempt) error {
	chain := l.Manifests.Chain()
	m := chain.Latest()
	// A host that was down for long may know none of its neighbours' keys. What the operators have signed is good from anybody.
	host, known := m.HostByKey(key)
	if _, once := chain.HolderOf(key); l.Releases == nil || (!once && dial == nil) {
		return errOtherProtocol
	}
	r, err := trade(peer, salute{m.NetworkID(), m.Number, l.Releases.Word(ctx), protocol}.encode())
	if err != nil {
		return fmt.Errorf("%w: %w", errOtherProtocol, err)
	}
	theirs := readSalute(r)
	if r.Err() != nil || theirs.network != m.NetworkID() {
		return errors.New("the peer's greeting is malformed, or of another network")
	}
	behind, err := l.tradeHeads(peer, chain, theirs.holds)
	if err != nil {
		return fmt.Errorf("%w: %w", errOtherProtocol, err)
	}
	switch {
	case known:
		l.Releases.Hear(host, theirs.word)
	case behind && dial != nil: // The manifests that this host lacks may have replaced the neighbour's key.
		l.Releases.Hear(dial.peer, theirs.word)
	}
	return fmt.Errorf("%w: it speaks %q, and this host %q", errOtherProtocol, theirs.protocol, protocol)
}

// tradeHeads reports whether the peer has shown that it holds newer manifests.
func (l *Links) tradeHeads(peer io.ReadWriter, chain *manifest.Chain, holds uint64) (behind bool, err error) {
	heads, err := chain.Heads(holds)
	if err != nil {
		return false, err
	}
	var w wire.Writer
	wire.PutList(&w, heads, (*wire.Writer).Bytes)
	r, err := trade(peer, w)
	if err != nil {
		return false, err
	}
	heads = wire.List(r, maxFrozenBytes>>8, func(r *wire.Reader) []byte { return r.Bytes(maxFrozenBytes) })
	if len(heads) == 0 || r.Err() != nil {
		return false, r.Err()
	}
	notice, err := chain.LaterNotice(heads...)
	if err == nil {
		l.Releases.Learn(notice)
	}
	return err == nil, err
}

// trade sends a message, and reads the peer's. That may end in more than this release knows.
func trade(peer io.ReadWriter, message []byte) (*wire.Reader, error) {
	if _, err := peer.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...)); err != nil {
		return nil, err
	}
	var length uint32
	if err := binary.Read(peer, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if length > maxFrozenBytes {
		return nil, fmt.Errorf("a greeting of %d bytes is over the limit of %d", length, maxFrozenBytes)
	}
	theirs, err := io.ReadAll(io.LimitReader(peer, int64(length)))
	return wire.NewReader(theirs), err
}
