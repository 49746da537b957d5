package field

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"
)

// Dial returns a connection that drops what it has not delivered when it is closed, or when the process dies.
// An ordinary one goes on sending for minutes, and would deliver a command long after a newer one.
func Dial(ctx context.Context, address string, timeout time.Duration) (*net.TCPConn, error) {
	conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	socket := conn.(*net.TCPConn)
	if err := socket.SetLinger(0); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// OneSpelling returns a host and port in a form that is equal for equal addresses, as far as that can be told without a look-up.
func OneSpelling(address string) (spelling string, ok bool) {
	host, port, _ := net.SplitHostPort(address) // A bad address has no port.
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil {
		return address, false
	}
	host = strings.TrimSuffix(strings.ToLower(host), ".")
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	} else if host == "localhost" {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, strconv.FormatUint(number, 10)), true
}
