package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestBulkForOneReceiverHoldsUpAnotherForOneRequestAtMost(t *testing.T) {
	out, now := outbox{streams: map[string]*outStream{}}, time.Now()
	for range 4 {
		tooltest.Must(out.add("historian", make([]byte, MaxPayload), now.Add(time.Hour)))
	}
	tooltest.Must(out.add("breaker", []byte("open"), now.Add(time.Second)))
	first, _ := out.takeBatches(now)
	second, _ := out.takeBatches(now)
	if !slices.ContainsFunc(append(first, second...), func(b *qmeshv1.Batch) bool { return b.GetTo() == "breaker" }) {
		t.Error("the command still waits")
	}
}

func TestPipeThatIsRefusedForWantOfRoomIsTriedAgain(t *testing.T) {
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusTooManyRequests)
		_, _ = io.WriteString(w, `{"code": "resource_exhausted", "message": "one credential may have 4 connections at a time"}`)
	}))
	defer host.Close()
	conn := tooltest.Must(Dial(host.Listener.Addr().String()))
	defer conn.Close()
	if _, err := conn.openMailPipe(t.Context(), "any"); !transient(err) {
		t.Errorf("it would end the Mail with %v", err)
	}
}
