package api_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
)

func TestOnlyAConnectionThatShowedACredentialMayIdle(t *testing.T) {
	mesh := startSquare(t)
	ask := func(conn net.Conn, credential string) {
		checked(io.WriteString(conn, "GET /readyz HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer "+credential+"\r\n\r\n"))(t)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		checked(io.ReadAll(answer.Body))(t)
		_ = answer.Body.Close()
	}
	dial := func(credential string) net.Conn {
		conn := checked(new(net.Dialer).DialContext(t.Context(), "unix", mesh.Socket("a")))(t)
		t.Cleanup(func() { _ = conn.Close() })
		if err := conn.SetDeadline(time.Now().Add(hosttest.Patience)); err != nil {
			t.Fatal(err)
		}
		ask(conn, credential)
		return conn
	}
	credential := mesh.Secrets[0].OperatorCredential()
	operator, stranger := dial(credential), dial("guess")
	checked(io.ReadAll(stranger))(t) // Until the host hangs up.
	ask(operator, credential)
}
