package api_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// look makes one of the operator's calls on a mesh's first host.
func look[T proto.Message](t *testing.T, mesh *hosttest.Mesh, method, request string, answer T) T {
	t.Helper()
	_, body := hosttest.HTTP(mesh.Socket(mesh.Chain.Latest().Hosts[0].Name), http.MethodPost, "/qmesh.v1.OperatorService/"+method, credential.FirstViewer(mesh.Secrets[0]), request)
	if err := protojson.Unmarshal(body, answer); err != nil {
		t.Fatalf("%s: %s", method, body)
	}
	return answer
}

func TestWhyAndStatusNameAQuarantineAndWhatItHides(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b b-c c-d d-a a-x x-y")
		body.Authorities[0].Deadline, body.Archivers = hosttest.Deadline, []manifest.HostID{1, 4}
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady("a", "b", "c", "d", "x", "y")
		mesh.Convict("x", "a")
		hosttest.Eventually(t, "the status to name the archiver", func() bool {
			return slices.ContainsFunc(look(t, mesh, "Status", "{}", &qmeshv1.StatusResponse{}).GetConcerns(), func(concern string) bool {
				return strings.HasPrefix(concern, "1 of the 2 archivers quarantined") && strings.HasSuffix(concern, ": x")
			})
		})
		if y := look(t, mesh, "Hosts", "{}", &qmeshv1.HostsResponse{}).GetHosts()[5]; !strings.Contains(y.GetReason(), "may be down") {
			t.Errorf("only a quarantined host could report y lost, and it is just %v", y)
		}
		hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"), mesh.Agent("d"), mesh.Agent("y"))
		checked(mesh.Agent("a").Decide(hosttest.Context(t), proposal("one")))(t)
		for _, seat := range look(t, mesh, "Why", `{"authority": "main"}`, &qmeshv1.WhyResponse{}).GetSeats() {
			if strings.Contains(seat.GetNote(), "was quarantined") != (seat.GetHost() == "x") {
				t.Errorf("the seat %v", seat)
			}
		}
	})
}

func TestCallsThatConnectCannotTakeAreRefusedInWords(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startSquare(t)
		_, agent := mesh.Dial("a")
		for want, call := range map[string][2]string{"Poll in place of Follow": {http.MethodPost, "Follow"}, "POST": {http.MethodGet, "Describe"}, "HTTP/2": {http.MethodPost, "Session"}} {
			var refusal struct{ Code, Message string }
			status, body := hosttest.HTTP(mesh.Socket("a"), call[0], "/qmesh.v1.AgentService/"+call[1], agent, `{"results": true}`)
			if err := json.Unmarshal(body, &refusal); err != nil || refusal.Code == "" || !strings.Contains(refusal.Message, want) {
				t.Errorf("%v: %d %s", call, status, body)
			}
		}
	})
}
