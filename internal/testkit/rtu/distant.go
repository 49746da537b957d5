package rtu

import (
	"net"
	"time"
)

// Join carries bytes between two connections as a long line does, until either ends. It then closes both.
func Join(a, b net.Conn, roundTrip time.Duration) {
	go carry(a, b, roundTrip/2)
	go carry(b, a, roundTrip/2)
}

func carry(from, to net.Conn, delay time.Duration) {
	type piece struct {
		due   time.Time
		bytes []byte
	}
	onItsWay := make(chan piece, 1<<14)
	go func() {
		defer close(onItsWay)
		buffer := make([]byte, 1<<16)
		for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
			onItsWay <- piece{time.Now().Add(delay), append([]byte(nil), buffer[:n]...)}
		}
	}()
	for p := range onItsWay {
		time.Sleep(time.Until(p.due))
		_, _ = to.Write(p.bytes) // The other direction finds that it has ended.
	}
	_, _ = from.Close(), to.Close() // Either may be closed already.
}
