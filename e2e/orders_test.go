package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOrdersFinishesAnOrderOnlyOnItsOwnAnswerAndRefusesAnyOther(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, "a-b", "--deadline=8s")
	mesh.Start("a", "b")
	hosttest.KeepVoting(t, mesh.Host("a").Agent(1), mesh.Host("b").Agent(1))
	state := filepath.Join(t.TempDir(), "state")
	start := func(flags ...string) (*harness.Process, *os.File) {
		in, answers, err := os.Pipe()
		must(t, err)
		args := []string{"orders", "main", "--network", mesh.Network, "--state", state, "--as", "b.1", "--dir", mesh.Host("b").Dir}
		return harness.QmeshReading(t, in, append(args, flags...)...), answers
	}
	say := func(to *os.File, line string) { tooltest.Must(fmt.Fprintln(to, line)) }
	decide := func(id string, validFor time.Duration) *client.Result {
		return hosttest.WinAtLast(t, mesh.Host("a").Agent(1), &client.Proposal{Authority: "main", Id: id, Body: []byte(id), Options: []string{"go", "stay"}, ValidForMs: uint32(validFor.Milliseconds())})
	}
	orders, _ := start("--network", strings.Repeat("0", 64), "--state", state+".other")
	orders.Want(2, "network")

	orders, answers := start()
	orders.Await(`{"event":"ready"}`)
	say(answers, "done")
	orders.Want(2, "unasked")

	decide("long", 10*time.Minute)
	for answer, status := range map[string]int{"yes": 2, "": 0} {
		orders, answers = start()
		orders.Await(`"body":"long"`)
		say(answers, answer)
		must(t, answers.Close())
		orders.Want(status)
	}
	orders, answers = start()
	for tries, answer := range []string{"retry", "done\r"} {
		hosttest.Eventually(t, "the order", func() bool { return strings.Count(orders.Output(), `"interrupted":true`) > tries })
		say(answers, answer)
	}
	must(t, answers.Close())
	orders.Want(0)

	time.Sleep(time.Until(decide("brief", time.Millisecond).GetExpires().AsTime()))
	for range 2 { // A program that dies before its answer has not heard.
		orders, answers = start()
		orders.Await(`{"event":"missed"`)
		if must(t, answers.Close()); strings.Contains(orders.Want(0, `"body":"brief"`), `"body":"long"`) {
			t.Errorf("an order that is done has come again:\n%s", orders.Output())
		}
	}
}
