package modbus

import (
	"bufio"
	"encoding/binary"
	"fmt"
)

// A frame's header holds its number, the protocol's, its length and the unit.
const headerBytes, maxFrameBytes = 7, 260

// frame is a request or a reply. Its pdu holds at least the function.
type frame struct {
	number uint16
	unit   byte
	pdu    []byte
}

func (f frame) bytes() []byte {
	return append(append(pack(nil, f.number, 0, uint16(1+len(f.pdu))), f.unit), f.pdu...)
}

// readFrame takes nothing from r unless a whole frame is there, so it may be called again after a timeout.
func readFrame(r *bufio.Reader) (frame, error) {
	header, err := r.Peek(headerBytes)
	if err != nil {
		return frame{}, err
	}
	size := headerBytes - 1 + int(binary.BigEndian.Uint16(header[4:]))
	if size <= headerBytes || size > maxFrameBytes || binary.BigEndian.Uint16(header[2:]) != 0 {
		return frame{}, fmt.Errorf("the device sends % x, which is not Modbus TCP", header)
	}
	if _, err := r.Peek(size); err != nil {
		return frame{}, err
	}
	whole := make([]byte, size)
	_, _ = r.Read(whole) // It is all in the buffer.
	return frame{binary.BigEndian.Uint16(whole), whole[headerBytes-1], whole[headerBytes:]}, nil
}

func pack(to []byte, words ...uint16) []byte {
	for _, word := range words {
		to = binary.BigEndian.AppendUint16(to, word)
	}
	return to
}
