package channel

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// formatVersion goes into the keys, so that hosts of different formats cannot misread each other.
	formatVersion = 4
	purposeKey    = keys.Purpose("mail key")

	// maxSegment takes 22 ms on a link of 3 Mbit/s, which is all that a vote can be kept waiting by it.
	maxSegment = 8 << 10
	// maxFlight is how many segments may follow the first missing one: the width of packet.ahead.
	maxFlight = 64

	serialSize, nonceSize = 8, 12
	// maxHeader is room for the fields before the segments, unless their numbers are absurd.
	maxHeader = 48
	// maxMicros keeps sums of a peer's times from overflowing.
	maxMicros = 1 << 50
)

// ask says what answer a packet wants.
type ask uint8

const (
	// askLater lets the acknowledgement wait for up to MaxAckDelay, and askNow does not.
	askLater ask = iota
	askNow
	// askEach marks a question: every routed copy gets its own answer, back along its path.
	askEach
	// askLazily lets it wait for lazyAckDelay.
	askLazily
	asks
)

// echoWay says how the packet that is echoed had come.
type echoWay uint8

const (
	// byItsPath is the one path that it was sent on.
	byItsPath echoWay = iota
	// byAnyWay says nothing of a path: it was flooded, or may have had copies.
	byAnyWay
	// byThisPath is the reverse of the answer's own.
	byThisPath
	echoWays
)

// packet is what one sealed payload holds.
type packet struct {
	serial uint64
	ask    ask
	// epoch counts the times that the channel has begun again under these keys.
	epoch uint64
	// sent is the sender's Loop.Now.
	sent time.Duration
	// echoSerial is a packet that the sender has had, and echoTime its sent field plus the time
	// since it came: so its receiver learns the round trip without the wait for the answer.
	echoSerial uint64
	echoTime   time.Duration
	echoWay    echoWay
	// The sender has all segments below next, and segment next+1+i if bit i of ahead is set.
	next, ahead uint64
	// segments are numbered from first. A bare acknowledgement has none.
	first    uint64
	segments []segment
}

// segment is some whole records.
type segment struct {
	data []byte // empty once acknowledged
	// way is that of the packet which last carried it, or nil if it waits to be sent.
	way              *way
	serial           uint64
	sentAt, patience time.Duration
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

// seal returns the packet's bytes, which lie in space.
func (p *packet) seal(key cipher.AEAD, space *wire.Writer) []byte {
	size := nonceSize + maxHeader + key.Overhead()
	for _, s := range p.segments {
		size += len(s.data) + binary.MaxVarintLen16
	}
	// The nonce ends with the serial, with which the packet begins. So all is written once, and sealed in place.
	*space = slices.Grow((*space)[:0], size)
	w := append(*space, make([]byte, nonceSize-serialSize)...)
	w.Fixed64(p.serial)
	w.Uint(uint64(p.ask))
	w.Uint(p.epoch)
	w.Uint(uint64(p.sent.Microseconds()))
	w.Uint(p.echoSerial)
	w.Uint(uint64(p.echoTime.Microseconds()))
	w.Uint(uint64(p.echoWay))
	w.Uint(p.next)
	w.Uint(p.ahead)
	w.Uint(p.first)
	w.Count(len(p.segments))
	for _, s := range p.segments {
		w.Bytes(s.data)
	}
	return key.Seal(w[:nonceSize], w[:nonceSize], w[nonceSize:], nil)[nonceSize-serialSize:]
}

// opener reverses seal. It has its own space, since a packet may be answered while it is being read.
type opener struct {
	plain    []byte
	segments []segment
}

// open returns a packet whose segments last until the next call.
func (o *opener) open(key cipher.AEAD, sealed []byte) (p packet, err error) {
	if len(sealed) < serialSize {
		return p, fmt.Errorf("%w: a packet of %d bytes", wire.ErrMalformed, len(sealed))
	}
	p.serial = binary.BigEndian.Uint64(sealed)
	o.plain = append(o.plain[:0], nonceFor(p.serial)...)
	nonce := o.plain // Opening appends to it.
	both, err := key.Open(nonce, nonce, sealed[serialSize:], nil)
	if err != nil {
		return p, err
	}
	o.plain, o.segments = both, o.segments[:0]
	r := wire.NewReader(both[len(nonce):])
	p.ask, p.epoch, p.sent = ask(r.Below(int(asks))), r.Uint(), readMicros(r)
	p.echoSerial, p.echoTime, p.echoWay = r.Uint(), readMicros(r), echoWay(r.Below(int(echoWays)))
	p.next, p.ahead, p.first = r.Uint(), r.Uint(), r.Uint()
	for range r.Count(maxFlight) {
		o.segments = append(o.segments, segment{data: r.Bytes(2 * maxSegment)})
	}
	p.segments = o.segments
	return p, r.Finish()
}

func readMicros(r *wire.Reader) time.Duration {
	return time.Duration(min(r.Uint(), maxMicros)) * time.Microsecond
}

func nonceFor(serial uint64) []byte {
	var nonce [nonceSize]byte
	binary.BigEndian.PutUint64(nonce[nonceSize-serialSize:], serial)
	return nonce[:]
}
