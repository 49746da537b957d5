package api_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOnlyAConnectionThatShowedACredentialMayIdle(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startSquare(t)
		ask := func(conn net.Conn, path, credential string) {
			checked(io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer "+credential+"\r\n\r\n"))(t)
			answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil {
				t.Fatal(err)
			}
			checked(io.ReadAll(answer.Body))(t)
			_ = answer.Body.Close()
		}
		dial := func(path, credential string) net.Conn {
			conn := checked(hosttest.Dial(t.Context(), mesh.Socket("a")))(t)
			t.Cleanup(func() { _ = conn.Close() })
			if err := conn.SetDeadline(time.Now().Add(hosttest.WaitLimit)); err != nil {
				t.Fatal(err)
			}
			ask(conn, path, credential)
			return conn
		}
		credential := mesh.Secrets[0].OperatorCredential()
		operator, stranger := dial("/readyz", credential), dial("/", "")
		checked(io.ReadAll(stranger))(t) // Until the host hangs up.
		ask(operator, "/readyz", credential)
	})
}
