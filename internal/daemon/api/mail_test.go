package api_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// mailCaller makes the calls that curl would, as the agent that has its host's name.
func mailCaller(t *testing.T, mesh *hosttest.Mesh, name string) func(method, body string) string {
	_, credential := mesh.Dial(name)
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		for {
			conn, err := hosttest.Dial(ctx, mesh.Socket(name))
			if err == nil || ctx.Err() != nil {
				return conn, err
			}
			time.Sleep(5 * time.Millisecond)
		}
	}}
	return func(method, body string) string {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://host/qmesh.v1.MailService/"+method, strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		request.Header = http.Header{"Authorization": {"Bearer " + credential}, "Content-Type": {"application/json"}}
		response, err := (&http.Client{Transport: transport, Timeout: time.Minute}).Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = response.Body.Close() }()
		answer, err := io.ReadAll(response.Body)
		if err != nil {
			t.Fatal(err)
		}
		return strings.NewReplacer(`": `, `":`, `, "`, `,"`, `,  "`, `,"`).Replace(string(answer))
	}
}

func wantInAnswer(t *testing.T, answer string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(answer, part) {
			t.Fatalf("want %s in %.500s", part, answer)
		}
	}
}

func cursorIn(t *testing.T, answer string) string {
	t.Helper()
	var parsed struct{ Cursor json.RawMessage }
	if err := json.Unmarshal([]byte(answer), &parsed); err != nil {
		t.Fatal(err)
	}
	return `"cursor":` + string(parsed.Cursor)
}

func TestMailOverJSONSurvivesLostDisks(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		a, b := mailCaller(t, mesh, "a"), mailCaller(t, mesh, "b")
		const first, second = `{"to":"b","session":9,"first":1,"payloads":["b25l"]}`, `{"to":"b","session":9,"first":2,"payloads":["dHdv"]}`
		wantInAnswer(t, b("Receive", `{"wait":"0s"}`), `"deliveries":[]`)
		wantInAnswer(t, a("Send", first), "QUEUED")
		a("Send", first)
		answer := b("Receive", `{}`)
		wantInAnswer(t, answer, `"from":"a"`, `"payloads":["b25l"]`)

		for _, name := range []string{"a", "b"} {
			mesh.Stop(name)
			mesh.Wipe(name)
			mesh.Start(name)
		}
		wantInAnswer(t, a("GetReceipts", `{"to":"b","session":9}`), `"receipts":[]`)
		wantInAnswer(t, a("Send", second), "out_of_range", "from 1 to 1 again")
		a("Send", first)
		a("Send", second)
		answer = b("Receive", "{"+cursorIn(t, answer)+"}")
		wantInAnswer(t, answer, `"deliveries":[{"from":"a","session":"9","first":"2","payloads":["dHdv"]`)
		wantInAnswer(t, b("Confirm", "{"+cursorIn(t, answer)+"}"), "{}")
		const consumed = `"first":"1","last":"2","state":"MESSAGE_STATE_CONSUMED"`
		for end := time.Now().Add(time.Minute); time.Now().Before(end) && !strings.Contains(answer, consumed); {
			answer = a("GetReceipts", `{"to":"b","session":9}`)
		}
		wantInAnswer(t, answer, consumed)
		wantInAnswer(t, a("Send", second), "CONSUMED")
	})
}

func TestHostNumbersMessagesThatHaveNoSession(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		a := mailCaller(t, hosttest.Start(t, sim.Layout("a-b")), "a")
		wantInAnswer(t, a("Send", `{"to":"a","payloads":["b25l",""]}`), `"first":"1","last":"2"`)
		wantInAnswer(t, a("Send", `{"to":"a","payloads":["dHdv"]}`), `"first":"3","last":"3"`)
		wantInAnswer(t, a("Receive", `{}`), `"payloads":["b25l",""]`, `"payloads":["dHdv"]`, `"sequence":"3"`)
	})
}

func TestBadBatchesAreRefusedWithTheirCause(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		a := mailCaller(t, hosttest.Start(t, sim.Layout("a-b")), "a")
		huge := base64.StdEncoding.EncodeToString(make([]byte, 1<<20+1))
		for body, cause := range map[string]string{
			`{"to":"z","payloads":[""]}`: `none named \"z\"`,
			`{"to":"b"}`:                 "0 payloads",
			fmt.Sprintf(`{"to":"b","payloads":[%q]}`, huge):               "1 MiB",
			`{"to":"b","payloads":[""],"expiry":"0s"}`:                    "expiry",
			`{"to":"b","payloads":[""],"expiry":"90000s"}`:                "expiry",
			`{"to":"b","payloads":[""],"first":4}`:                        "no session",
			`{"to":"b","payloads":[""],"session":1}`:                      "first number is 0",
			`{"to":"b","payloads":[""],"session":1,"first":2,"skip":2}`:   "skips 2",
			`{"to":"b","payloads":[""],"session":1,"first":"1844674e13"}`: "first number",
		} {
			wantInAnswer(t, a("Send", body), `"code"`, cause)
		}
		wantInAnswer(t, a("Receive", `{"wait":"301s"}`), "invalid_argument")
	})
}
