package channel

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/keys"
	"github.com/quarantine-mesh/qmesh/internal/wire"
)

const (
	// formatVersion goes into the keys, so that hosts of different formats cannot misread each other.
	formatVersion = 1
	purposeKey    = keys.Purpose("mail key")

	// maxSegment takes 22 ms on a link of 3 Mbit/s, which is all that a vote can be kept waiting by it.
	maxSegment = 8 << 10
	// maxFlight is how many segments may follow the first missing one: the width of packet.ahead.
	maxFlight = 64

	serialSize = 8
	// maxMicros keeps sums of a peer's times from overflowing.
	maxMicros = 1 << 50
)

// packet is what one sealed payload holds.
type packet struct {
	serial uint64
	// hurry asks for an acknowledgement at once, back along the same path.
	hurry bool
	// sent is the sender's Loop.Now.
	sent time.Duration
	// echoSerial is the newest packet with data that the sender has had, and echoTime its sent field plus the
	// time since it came: so its receiver learns the round trip without the wait for the answer.
	echoSerial uint64
	echoTime   time.Duration
	// echoFlooded says that it came by flood, and not by the path that it was sent on.
	echoFlooded bool
	// The sender has all segments below next, and segment next+1+i if bit i of ahead is set.
	next, ahead uint64
	// data is empty in a bare acknowledgement.
	segment uint64
	data    []byte
}

// identity is one end of a channel.
type identity struct {
	host        core.HostID
	incarnation core.Incarnation
}

// deriveKey returns the cipher for packets in one direction.
func deriveKey(secret, network keys.Hash, from, to identity) (cipher.AEAD, error) {
	var ends wire.Writer
	for _, end := range []identity{from, to} {
		wire.PutID(&ends, end.host)
		end.incarnation.Put(&ends)
	}
	info := keys.Digest(network, formatVersion, purposeKey, ends)
	key, err := hkdf.Key(sha256.New, secret[:], nil, string(info[:]), 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// seal returns the packet's bytes. It overwrites scratch.
func (p *packet) seal(key cipher.AEAD, scratch *wire.Writer) []byte {
	w := (*scratch)[:0]
	w.Raw(nonceFor(p.serial))
	w.Bool(p.hurry)
	w.Uint(uint64(p.sent.Microseconds()))
	w.Uint(p.echoSerial)
	w.Uint(uint64(p.echoTime.Microseconds()))
	w.Bool(p.echoFlooded)
	w.Uint(p.next)
	w.Uint(p.ahead)
	w.Uint(p.segment)
	w.Raw(p.data)
	*scratch = w
	nonce, plain := w[:key.NonceSize()], w[key.NonceSize():]
	sealed := make(wire.Writer, 0, serialSize+len(plain)+key.Overhead())
	sealed.Fixed64(p.serial)
	return key.Seal(sealed, nonce, plain, nil)
}

// openPacket reverses seal. The packet's data lies in scratch.
func openPacket(key cipher.AEAD, sealed []byte, scratch *wire.Writer) (p packet, err error) {
	if len(sealed) < serialSize {
		return p, fmt.Errorf("%w: a packet of %d bytes", wire.ErrMalformed, len(sealed))
	}
	p.serial = binary.BigEndian.Uint64(sealed)
	*scratch = append((*scratch)[:0], nonceFor(p.serial)...)
	nonce := *scratch // Opening appends to it.
	both, err := key.Open(nonce, nonce, sealed[serialSize:], nil)
	if err != nil {
		return p, err
	}
	*scratch = both
	r := wire.NewReader(both[len(nonce):])
	p.hurry = r.Bool()
	p.sent = readMicros(r)
	p.echoSerial, p.echoTime, p.echoFlooded = r.Uint(), readMicros(r), r.Bool()
	p.next, p.ahead, p.segment = r.Uint(), r.Uint(), r.Uint()
	p.data = r.Raw(min(r.Left(), maxSegment))
	return p, r.Finish()
}

func readMicros(r *wire.Reader) time.Duration {
	return time.Duration(min(r.Uint(), maxMicros)) * time.Microsecond
}

func nonceFor(serial uint64) []byte {
	var nonce [12]byte
	binary.BigEndian.PutUint64(nonce[4:], serial)
	return nonce[:]
}
