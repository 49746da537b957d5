package api_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// inChunks is a request in JSON that announces no size.
func inChunks(method, body, headers string) string {
	return fmt.Sprintf("POST /qmesh.v1.%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer TOKEN\r\nContent-Type: application/json\r\n%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", method, headers, len(body), body)
}

func onPair(t *testing.T, test func(buggy)) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		conn, credential := mesh.Dial("a")
		test(buggy{t, mesh, conn, credential})
	})
}

func TestCallInChunksCostsWhatItHasSent(t *testing.T) {
	onPair(t, func(b buggy) {
		// The host asks for the body only once it has admitted the call.
		waiting := b.begin(inChunks("MailService/Receive", `{"wait": "60s"}`, "Expect: 100-continue\r\n"))
		if status := b.status(waiting); status != http.StatusContinue {
			b.Fatalf("the Receive got %d", status)
		}
		if status := b.status(b.begin(inChunks("AgentService/Vote", `{}`, ""))); status != http.StatusOK {
			b.Errorf("a vote beside it got %d", status)
		}
	})
}

func TestLargeCallInChunksPassesAloneAndCountsAgainstItsAgent(t *testing.T) {
	onPair(t, func(b buggy) {
		large := inChunks("MailService/Confirm", "{"+strings.Repeat(" ", 12<<20)+"}", "")
		const end = "0\r\n\r\n"
		unfinished := b.begin(strings.TrimSuffix(large, end))
		if status := b.status(b.begin(large)); status != http.StatusTooManyRequests {
			b.Errorf("a second large call got %d", status)
		}
		checked(io.WriteString(unfinished, end))(b)
		if status := b.status(unfinished); status != http.StatusOK {
			b.Errorf("the first got %d", status)
		}
	})
}

func TestReceiveThatOutlastsItsOwnDeadlineIsToldSo(t *testing.T) {
	onPair(t, func(b buggy) {
		if status := b.status(b.begin(inChunks("MailService/Receive", `{"wait": "60s"}`, "Connect-Timeout-Ms: 200\r\n"))); status != http.StatusGatewayTimeout {
			b.Errorf("it got %d", status)
		}
	})
}
