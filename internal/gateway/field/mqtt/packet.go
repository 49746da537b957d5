package mqtt

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/eclipse/paho.golang/packets"
)

const (
	// maxPacketBytes is the most that is read of a packet. The broker is told, and should drop a larger message itself.
	maxPacketBytes = 256 << 10
	// maxClaimedBytes is the most that a packet's header can say by the standard.
	maxClaimedBytes = 1<<28 - 1
)

var errTooLarge = fmt.Errorf("the message has more than the limit of %d KiB", maxPacketBytes>>10)

// readPacket returns the next packet. Of a message that is too large it returns the start with an error, and skips the rest,
// since a retained one would come again on each new connection. After any other error there is no packet, and no more can be read.
func readPacket(r *bufio.Reader) (*packets.ControlPacket, error) {
	kind, err := r.ReadByte()
	if err != nil {
		return nil, err
	}
	claimed, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	size := min(claimed, maxPacketBytes)
	if claimed > maxClaimedBytes || (size < claimed && kind>>4 != packets.PUBLISH) {
		return nil, fmt.Errorf("the broker announces a packet of %d bytes", claimed)
	}
	header := bytes.NewReader(binary.AppendUvarint([]byte{kind}, size))
	packet, err := packets.ReadPacket(io.MultiReader(header, r))
	if err != nil || size == claimed {
		return packet, err
	}
	if _, err := r.Discard(int(claimed - size)); err != nil {
		return nil, err
	}
	return packet, errTooLarge
}
