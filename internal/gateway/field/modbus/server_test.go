package modbus

import (
	"bufio"
	"fmt"
	"net"
	"testing"
	"testing/synctest"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func showing(t testing.TB) *server {
	s := tooltest.Must(NewServer(field.Settings{Address: "127.0.0.1:5020"})).(*server)
	show := func(at field.Address, value float64) {
		tooltest.Must(0, tooltest.Must(s.Output(at)).Write(t.Context(), field.Command{Value: value}))
	}
	show(field.Address{At: "input 0", Type: "uint32"}, 0x10002)
	show(field.Address{At: "input 65535", Type: "uint16"}, 3)
	for address := range 10 {
		show(field.Address{At: fmt.Sprint("coil ", address)}, float64(address%2))
	}
	return s
}

func TestServerAnswersEveryRequestOnOneConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go showing(t).serve(t.Context(), far)
		replies := bufio.NewReader(near)
		for request, want := range map[string]string{
			"\x04\x00\x00\x00\x02": "\x04\x04\x00\x01\x00\x02", "\x01\x00\x00\x00\x0a": "\x01\x02\xaa\x02",
			"\x04\x00\x00\x00\x7e": "\x84\x03", "\x04\x00\x00\x00\x00": "\x84\x03", "\x01\x00\x00\x07\xd1": "\x81\x03", "\x04\x00": "\x84\x03",
			"\x04\x00\x01\x00\x02": "\x84\x02", "\x04\xff\xff\x00\x02": "\x84\x02", "\x03\x00\x00\x00\x01": "\x83\x02",
			"\x05\x00\x00\xff\x00": "\x85\x01", "\x11": "\x91\x01",
		} {
			tooltest.Must(near.Write(frame{41, 9, []byte(request)}.bytes()))
			if reply := tooltest.Must(readFrame(replies)); reply.number != 41 || reply.unit != 9 || string(reply.pdu) != want {
				t.Errorf("% x gets %+v, want % x", request, reply, want)
			}
		}
	})
}

func FuzzServerRequests(f *testing.F) {
	s := showing(f)
	f.Add(byte(4), []byte{0, 0, 0, 2})
	f.Fuzz(func(t *testing.T, function byte, data []byte) {
		reply := s.answer(append([]byte{function}, data...))
		if len(reply) < 2 || headerBytes+len(reply) > maxFrameBytes || reply[0]|exceptionBit != function|exceptionBit {
			t.Errorf("the reply is % x", reply)
		}
	})
}
