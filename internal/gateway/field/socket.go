package field

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
)

// Dialer makes connections, as Dial does.
type Dialer func(ctx context.Context, address string, timeout time.Duration) (net.Conn, error)

// Dial returns a connection that drops what it has not delivered when it is closed, or when the process dies.
// An ordinary one goes on sending for minutes, and would deliver a command long after a newer one.
func Dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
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

// Peer returns the address that a connection has reached, in one spelling.
func Peer(conn net.Conn) string {
	peer, _ := OneSpelling(conn.RemoteAddr().String()) // It has a port.
	return peer
}

// Aliases returns a function that gives the numeric addresses of a host name and port, and looks them up once.
func Aliases(address string, timeout time.Duration) func() []string {
	return sync.OnceValue(func() (aliases []string) {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		host, port, _ := net.SplitHostPort(address)         // It has been checked.
		ips, _ := net.DefaultResolver.LookupHost(ctx, host) // A name that is found later is judged when it is reached.
		for _, ip := range ips {
			if alias, _ := OneSpelling(net.JoinHostPort(ip, port)); alias != address && !slices.Contains(aliases, alias) {
				aliases = append(aliases, alias)
			}
		}
		return aliases
	})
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

// CheckHost returns ErrUnsound if the host of an address is neither a number nor a name that could be looked up.
func CheckHost(address string) error {
	host, _, _ := net.SplitHostPort(address) // Each protocol refuses an address with no port.
	foreign := func(r rune) bool {
		return !unicode.In(r, unicode.Letter, unicode.Digit) && !strings.ContainsRune(".-_", r)
	}
	if _, err := netip.ParseAddr(host); err != nil && strings.ContainsFunc(host, foreign) {
		return fmt.Errorf("address: %w: %q is not a host and a port", ErrUnsound, address)
	}
	return nil
}
