package endpoint

import (
	"net"
	"testing"
)

func TestASocketWithNoFileIsReachedByItsSpare(t *testing.T) {
	at := Endpoint{"unix", t.TempDir() + "/s"}
	if _, err := at.Dial(t.Context()); err == nil {
		t.Fatal("something answers")
	}
	spare, _, _ := at.Spare()
	listener, err := net.Listen(spare.Network, spare.Address)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	conn, err := at.Dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.Close()
}
