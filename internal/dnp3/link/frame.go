// Package link holds DNP3's data link and transport layers, for both roles. It has no clock and no socket.
package link

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// MaxAddress is the highest address of a station. Those above it are reserved, or broadcasts.
const MaxAddress = 0xffef

const (
	// A frame is a header and blocks of data, each followed by its checksum.
	headerBytes, blockBytes, checksumBytes = 8, 16, 2
	// The length in a header counts countedBytes of the header, and the data.
	countedBytes, maxDataBytes = 5, 250
)

var start = []byte{0x05, 0x64}

// ErrBadFrame marks bytes that were dropped. The connection can still be read.
var ErrBadFrame = errors.New("bad DNP3 frame")

// Frame is what one station sends another.
type Frame struct {
	Control  byte
	To, From uint16
	Data     []byte
}

// Append adds the frame's bytes to wire.
func (f Frame) Append(wire []byte) []byte {
	header := append(slices.Clone(start), byte(countedBytes+len(f.Data)), f.Control)
	header = binary.LittleEndian.AppendUint16(header, f.To)
	wire = appendChecked(wire, binary.LittleEndian.AppendUint16(header, f.From))
	for block := range slices.Chunk(f.Data, blockBytes) {
		wire = appendChecked(wire, block)
	}
	return wire
}

// ReadFrame returns the next frame. After an ErrBadFrame it can be called again, since noise on a serial line comes through a terminal server.
func ReadFrame(wire *bufio.Reader) (Frame, error) {
	header, err := wire.Peek(headerBytes + checksumBytes)
	if err != nil {
		return Frame{}, err
	}
	if err := checkHeader(header); err != nil {
		noise, _, _ := bytes.Cut(header[1:], start[:1])
		_, _ = wire.Discard(1 + len(noise)) // They are in the buffer.
		return Frame{}, err
	}
	size := int(header[2]) - countedBytes
	f := Frame{Control: header[3], To: binary.LittleEndian.Uint16(header[4:]), From: binary.LittleEndian.Uint16(header[6:]), Data: make([]byte, 0, size)}
	whole, err := wire.Peek(len(header) + size + checksumBytes*((size+blockBytes-1)/blockBytes))
	if err != nil {
		return Frame{}, err
	}
	defer func() { _, _ = wire.Discard(len(whole)) }() // They are in the buffer.
	for block := range slices.Chunk(whole[len(header):], blockBytes+checksumBytes) {
		if !intact(block) {
			return Frame{}, fmt.Errorf("%w: its data has a wrong checksum", ErrBadFrame)
		}
		f.Data = append(f.Data, block[:len(block)-checksumBytes]...)
	}
	return f, nil
}

func checkHeader(header []byte) error {
	switch {
	case !bytes.HasPrefix(header, start):
		return fmt.Errorf("%w: it starts with % x, and not % x", ErrBadFrame, header[:len(start)], start)
	case !intact(header):
		return fmt.Errorf("%w: its header has a wrong checksum", ErrBadFrame)
	case header[2] < countedBytes:
		return fmt.Errorf("%w: its length of %d is less than a header's", ErrBadFrame, header[2])
	}
	return nil
}

func appendChecked(wire, block []byte) []byte {
	return binary.LittleEndian.AppendUint16(append(wire, block...), checksum(block))
}

func intact(checked []byte) bool {
	end := len(checked) - checksumBytes
	return checksum(checked[:end]) == binary.LittleEndian.Uint16(checked[end:])
}

// checksum is CRC-16/DNP.
func checksum(block []byte) (sum uint16) {
	const reflectedPolynomial = 0xa6bc
	for _, b := range block {
		sum ^= uint16(b)
		for range 8 {
			sum = sum>>1 ^ (sum&1)*reflectedPolynomial
		}
	}
	return ^sum
}
