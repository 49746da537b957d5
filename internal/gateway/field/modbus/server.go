package modbus

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// The server takes maxReaders connections, and closes further ones. It also closes one that has been idle for readerIdleLimit.
const maxReaders, readerIdleLimit = 32, 2 * time.Minute

// server shows the gateway's outputs to whoever reads them. Modbus has no authentication, so it takes no writes.
type server struct {
	// name is address in one spelling.
	name, address string
	lowWordFirst  bool

	mu    sync.Mutex
	cells map[cell]uint16
}

type cell struct {
	table   string
	address uint16
}

// NewServer returns a device that serves its outputs over Modbus TCP, under any unit id.
func NewServer(settings field.Settings) (field.Device, error) {
	address, err := hostAndPort(settings.Address)
	if err := errors.Join(err, field.Only(settings, "protocol", "address", "low_word_first")); err != nil {
		return nil, err
	}
	return &server{name: address, address: strings.TrimPrefix(settings.Address, "tcp://"), lowWordFirst: settings.LowWordFirst, cells: map[cell]uint16{}}, nil
}

func (s *server) Input(field.Address, func(field.Sample)) error {
	return errors.New("device: a modbus-server takes no writes, so it has no measurements")
}

func (s *server) Output(at field.Address) (field.Output, error) {
	r, err := parseRegister(at, s.lowWordFirst)
	for i := range uint16(r.words) {
		s.cells[cell{r.table, r.address + i}] = 0
	}
	return field.Output{At: r.String(), Cells: r.cells("the server at " + s.name), Volatile: true, Held: r.held, Write: func(_ context.Context, c field.Command) error {
		words, err := r.encode(c.Value)
		s.mu.Lock()
		defer s.mu.Unlock()
		for i, word := range words {
			s.cells[cell{r.table, r.address + uint16(i)}] = word
		}
		return err
	}}, err
}

func (s *server) Run(ctx context.Context) error {
	listener, err := net.Listen("tcp", s.address)
	if err != nil {
		return err
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	life, end := context.WithCancel(ctx)
	defer end()
	readers.Go(func() {
		<-life.Done()
		_ = listener.Close() // It is closed only here.
	})
	for places := make(chan struct{}, maxReaders); ; {
		conn, err := listener.Accept()
		if ctx.Err() != nil && err != nil {
			return nil //nolint:nilerr // The end of ctx has closed the listener.
		} else if err != nil {
			return err
		}
		select {
		case places <- struct{}{}:
			readers.Go(func() {
				s.serve(life, conn)
				<-places
			})
		default:
			_ = conn.Close() // It is new.
		}
	}
}

func (s *server) serve(ctx context.Context, conn net.Conn) {
	hangUp := func() { _ = conn.Close() } // It may be closed already.
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	for frames := bufio.NewReader(conn); conn.SetDeadline(time.Now().Add(readerIdleLimit)) == nil; {
		f, err := readFrame(frames)
		if err == nil {
			f.pdu = s.answer(f.pdu)
			_, err = conn.Write(f.bytes())
		}
		if err != nil {
			return
		}
	}
}

// answer makes the checks of the Modbus specification in its order: the function, the count, and then the addresses.
func (s *server) answer(pdu []byte) []byte {
	refuse := func(e exception) []byte { return []byte{pdu[0] | exceptionBit, byte(e)} }
	var r register
	for table, function := range readFunctions {
		if function == pdu[0] {
			r.table = table
		}
	}
	const readBytes = 5
	if r.table == "" {
		return refuse(illegalFunction)
	} else if len(pdu) != readBytes {
		return refuse(illegalValue)
	}
	from, count := int(binary.BigEndian.Uint16(pdu[1:])), int(binary.BigEndian.Uint16(pdu[3:]))
	if count == 0 || count > mostAtOnce(r.isBit()) {
		return refuse(illegalValue)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var data []byte
	for i := range count {
		word, taken := s.cells[cell{r.table, uint16(from + i)}]
		switch {
		case !taken || from+i > math.MaxUint16:
			return refuse(illegalAddress)
		case !r.isBit():
			data = pack(data, word)
		case i%8 == 0:
			data = append(data, byte(word))
		default:
			data[i/8] |= byte(word) << (i % 8)
		}
	}
	return append([]byte{pdu[0], byte(len(data))}, data...)
}
