package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func TestHostTakesTheLongestCursorThatItCanGive(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		const far = 1 << 62
		at, gaps := mark.Mark{Sequence: far - 100}, make([]int, mark.MaxCursor)
		for range mark.FewGaps {
			at = at.Miss(at.Sequence + 1)
			at.Sequence++
		}
		for i := range gaps {
			gaps[i] = len(at.Gaps)
		}
		at = at.Keep(mark.CursorKeeps(gaps))
		longest := new(qmeshv1.ConfirmRequest)
		for session := range uint64(mark.MaxCursor) {
			longest.Cursor = append(longest.Cursor, at.Position(strings.Repeat("x", manifest.MaxName), ^session, 3*far))
		}
		mesh, cursor := startPair(t), checked(protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(longest))(t)
		if status, answer := hosttest.HTTP(mesh.Socket("a"), http.MethodPost, qmeshv1connect.MailServiceConfirmProcedure, mesh.Credential(0), string(cursor)); status != http.StatusOK {
			t.Errorf("%d bytes of JSON got %s", len(cursor), answer)
		}
		mail := checked(mesh.Agent("a").Mail(client.MailOptions{Receive: true, Cursor: cursor}))(t)
		defer mail.Close()
		checked(mail.Send("a", nil, time.Minute))(t)
		checked(mail.Receive(hosttest.Context(t)))(t)
	})
}
