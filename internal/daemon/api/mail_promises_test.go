package api_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func startMailPair(t *testing.T) (mesh *hosttest.Mesh, a, b func(method, body string) string) {
	mesh = hosttest.Start(t, sim.Layout("a-b"))
	return mesh, mailCaller(t, mesh, "a"), mailCaller(t, mesh, "b")
}

func encoded(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func batchForB(session, first int, text, expiry string) string {
	return fmt.Sprintf(`{"to":"b","session":%d,"first":%d,"payloads":[%q],"expiry":%q}`, session, first, encoded(text), expiry)
}

func awaitReceipt(t *testing.T, call func(method, body string) string, session any, part string) {
	t.Helper()
	hosttest.Eventually(t, "a receipt with "+part, func() bool {
		return strings.Contains(call("GetReceipts", fmt.Sprintf(`{"to":"b","session":%v}`, session)), part)
	})
}

func TestEveryMessageKeepsItsReceiptThoughALaterOneExpiredFirst(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		_, a, b := startMailPair(t)
		for n := 1; n <= 300; n++ {
			a("Send", batchForB(1, n, "x", "600s"))
		}
		a("Send", batchForB(1, 301, "x", "0.2s"))
		awaitReceipt(t, a, 1, `"first":"301","last":"301","state":"MESSAGE_STATE_UNDELIVERABLE"`)
		for n := 1; n <= 300; n++ {
			b("Receive", fmt.Sprintf(`{"wait":"0s","cursor":[{"from":"a","session":1,"sequence":%d}]}`, n))
		}
		awaitReceipt(t, a, 1, `"first":"1","last":"300","state":"MESSAGE_STATE_CONSUMED"`)
		wantInAnswer(t, a("Send", batchForB(1, 1, "x", "600s")), "CONSUMED")
	})
}

func TestFirstOfManySessionsKeepsItsReceiptAndArrivesOnce(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, a, b := startMailPair(t)
		for session := 1; session <= 300; session++ {
			a("Send", batchForB(session, 1, "x", "60s"))
		}
		awaitReceipt(t, a, 300, "ACKNOWLEDGED")
		b("Confirm", "{"+cursorIn(t, b("Receive", `{}`))+"}")
		awaitReceipt(t, a, 1, "CONSUMED")
		mesh.Stop("a")
		mesh.Wipe("a")
		mesh.Start("a")
		a("Send", batchForB(1, 1, "x", "60s"))
		awaitReceipt(t, a, 1, "CONSUMED")
		wantInAnswer(t, b("Receive", `{"wait":"0s"}`), `"deliveries":[]`)
	})
}

func TestHostThatIsCutOffDoesNotClaimThatAMessageNeverArrives(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, a, _ := startMailPair(t)
		mesh.Stop("b")
		a("Send", `{"to":"b","session":1,"first":1,"payloads":["eA=="],"expiry":"0.2s","firstTry":true}`)
		awaitReceipt(t, a, 1, `"state":"MESSAGE_STATE_UNDELIVERABLE","mayHaveArrived":true`)
	})
}

func TestRestoredMessageDoesNotFollowALaterOne(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, a, b := startMailPair(t)
		mesh.Stop("b")
		a("Send", batchForB(1, 1, "open", "600s"))
		restore := mesh.Backup("a")
		mesh.Stop("a")
		mesh.Wipe("a")
		mesh.Start("a")
		mesh.Start("b")
		a("Send", batchForB(2, 1, "close", "600s"))
		answer := b("Receive", `{}`)
		wantInAnswer(t, answer, encoded("close"))
		restore()
		answer = b("Receive", "{"+cursorIn(t, answer)+"}")
		wantInAnswer(t, answer, `"session":"1","first":"1","payloads":[],"gap":"1"`)
		b("Confirm", "{"+cursorIn(t, answer)+"}")
		awaitReceipt(t, a, 1, "UNDELIVERABLE")
	})
}

func TestRestoredMessageDoesNotFollowALaterOneBetweenAgentsOfOneHost(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, _, b := startMailPair(t)
		b("Send", batchForB(1, 1, "open", "600s"))
		restore := mesh.Backup("b")
		mesh.Stop("b")
		mesh.Wipe("b")
		mesh.Start("b")
		b("Send", batchForB(2, 1, "close", "600s"))
		answer := b("Receive", `{}`)
		wantInAnswer(t, answer, encoded("close"))
		restore()
		wantInAnswer(t, b("Receive", "{"+cursorIn(t, answer)+"}"), `"session":"1","first":"1","payloads":[],"gap":"1"`)
	})
}

func TestReceiverGetsAGapForWhatExpiredWhileItsHostWasDown(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, a, b := startMailPair(t)
		mesh.AwaitReady("a", "b")
		a("Send", batchForB(1, 1, "open", hosttest.Deadline.String()))
		awaitReceipt(t, a, 1, "ACKNOWLEDGED")
		mesh.Stop("b")
		mesh.Stop("a")
		mesh.Wipe("a")
		time.Sleep(hosttest.Deadline)
		mesh.Start("b")
		b("Confirm", `{}`) // The gap must outlive a second restart too.
		mesh.Stop("b")
		mesh.Start("b")
		wantInAnswer(t, b("Receive", `{}`), `"gap":"1"`)
	})
}

func TestReceiverWithoutACursorGetsNoRepeatFromAnOldDisk(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, a, b := startMailPair(t)
		a("Send", batchForB(1, 1, "open", "600s"))
		awaitReceipt(t, a, 1, "ACKNOWLEDGED")
		restore := mesh.Backup("b")
		b("Confirm", "{"+cursorIn(t, b("Receive", `{}`))+"}")
		awaitReceipt(t, a, 1, "CONSUMED")
		restore()
		a("Send", batchForB(1, 2, "close", "600s"))
		wantInAnswer(t, b("Receive", `{}`), `"deliveries":[{"from":"a","session":"1","first":"2"`)
	})
}

func TestWaitingMessageOfAQuarantinedHostIsWithheld(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, a, b := startMailPair(t)
		a("Send", batchForB(1, 1, "open", "600s"))
		awaitReceipt(t, a, 1, "ACKNOWLEDGED")
		mesh.Convict("a", "b")
		answer := ""
		hosttest.Eventually(t, "the proof to be held", func() bool {
			answer = b("Send", `{"to":"a","payloads":[""]}`)
			return strings.Contains(answer, "failed_precondition")
		})
		wantInAnswer(t, b("Receive", `{}`), `"payloads":[],"gap":"1"`)
	})
}

func TestCursorKeepsSendersThatTheHostDoesNotKnowYet(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		_, _, b := startMailPair(t)
		wantInAnswer(t, b("Receive", `{"wait":"0s","cursor":[{"from":"new","session":1,"sequence":7}]}`), `"from":"new","session":"1","sequence":"7"`)
	})
}

func TestNoFileHoldsAPayloadInClear(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, a, _ := startMailPair(t)
		const secret = "open breaker seven at noon"
		a("Send", batchForB(1, 1, secret, "600s"))
		awaitReceipt(t, a, 1, "ACKNOWLEDGED")
		for _, name := range []string{"a", "b"} {
			mesh.Stop(name)
			data := os.DirFS(mesh.Folder(name).Data())
			err := fs.WalkDir(data, ".", func(path string, _ fs.DirEntry, err error) error {
				if content, _ := fs.ReadFile(data, path); bytes.Contains(content, []byte(secret)) {
					t.Errorf("%s of host %s holds the payload", path, name)
				}
				return err
			})
			if err != nil {
				t.Fatal(err)
			}
		}
	})
}
