package actuator_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Real hosts made the stories' rounds once.
const historyFile = "testdata/history.json"

var record = flag.Bool("record", false, "have real hosts make "+historyFile+" anew, for one test")

// history is real evidence, oldest first. All of it is about feeder 7 but for elsewhere and last. The
// last is sent to show that nothing came before it. renewed is of the term that the second manifest began.
type history struct {
	first, second                                        *manifest.Chain
	fork                                                 *manifest.Chain
	older, elsewhere, newer, brief, last, other, renewed *client.Result
	now                                                  time.Time
	operator                                             keys.Secret
	// voters are the keys of a to d.
	voters []keys.Seed
	// amount has ownSteps, and foreignAmount others.
	amount, foreignAmount *client.Result
	// rounds holds every round from older to newer, also any that was undecided.
	rounds []*client.Result
}

var ownSteps = []string{"10", "20"}

func makeHistory(t *testing.T) *history {
	m := startMesh(t, 2*time.Second)
	h := &history{first: m.Chain, operator: m.Operator}
	for _, secret := range m.Secrets[:4] {
		h.voters = append(h.voters, secret.Signing)
	}
	h.older = decide(t, m, "main", "older", "feeder 7", time.Minute)
	h.elsewhere = decide(t, m, "main", "elsewhere", "feeder 8", time.Minute)
	h.newer = decide(t, m, "main", "newer", "feeder 7", time.Minute)
	hosttest.Eventually(t, "the evidence of every round so far", func() bool {
		h.rounds = tooltest.Must(m.Agent("a").SlotsWithEvidence(hosttest.Context(t), "main", h.older.GetSlot(), uint32(h.newer.GetSlot()-h.older.GetSlot())))
		return !slices.ContainsFunc(h.rounds, func(r *client.Result) bool { return r.GetState() != client.Empty && len(r.GetEvidence()) == 0 })
	})
	h.brief = decide(t, m, "main", "brief", "feeder 7", time.Millisecond)
	h.other = decide(t, m, "other", "other", "feeder 7", time.Minute)
	amount := func(steps []string) *client.Result {
		return hosttest.Win(t, m.Agent("a"), &client.Proposal{Authority: "main", Id: fmt.Sprint(steps), Body: []byte("feeder 7"), Options: steps, Ordered: true, ValidForMs: 60_000})
	}
	h.amount, h.foreignAmount = amount(ownSteps), amount([]string{"90", "100"})
	h.last = decide(t, m, "main", "last", "feeder 9", 5*time.Minute)
	h.second, h.fork = amend(m, "the true one", time.Now()), amend(m, "a fork", time.Now().Add(2*time.Second))
	m.Stop("d")
	tooltest.Must(0, m.Folder("d").SaveChain(h.second))
	m.Start("d")
	tries := 0
	hosttest.Eventually(t, "a round of the new term", func() bool { // The old one still saves rounds while it hands over.
		tries++
		h.renewed = decide(t, m, "main", fmt.Sprint("renewed-", tries), "feeder 10", time.Minute)
		return tooltest.Must(tally.DecodeRecord(h.renewed.GetEvidence())).Slot.Term == 2
	})
	h.now = h.renewed.GetMotion().GetOpened().AsTime().Add(3 * time.Second)
	return h
}

// recording is a history's file. Its keys are of no network but this one.
type recording struct {
	Chains          [][][]byte
	Results, Rounds [][]byte
	Now             time.Time
	Operator        keys.Seed
	Voters          []keys.Seed
}

func (h *history) chains() []**manifest.Chain {
	return []**manifest.Chain{&h.first, &h.second, &h.fork}
}

func (h *history) results() []**client.Result {
	return []**client.Result{&h.older, &h.elsewhere, &h.newer, &h.brief, &h.last, &h.other, &h.renewed, &h.amount, &h.foreignAmount}
}

func (h *history) save() {
	r := recording{Now: h.now, Operator: h.operator.Signing, Voters: h.voters}
	for _, chain := range h.chains() {
		r.Chains = append(r.Chains, (*chain).Files())
	}
	for _, result := range h.results() {
		r.Results = append(r.Results, tooltest.Must(proto.Marshal(*result)))
	}
	for _, result := range h.rounds {
		r.Rounds = append(r.Rounds, tooltest.Must(proto.Marshal(result)))
	}
	tooltest.Must(0, os.WriteFile(historyFile, append(tooltest.Must(json.MarshalIndent(&r, "", " ")), '\n'), 0o600))
}

func loadHistory(t *testing.T) *history {
	if *record {
		hosttest.Test(t, func(t *testing.T) { makeHistory(t).save() })
	}
	var r recording
	tooltest.Must(0, json.Unmarshal(tooltest.Must(os.ReadFile(historyFile)), &r))
	decode := func(data []byte) *client.Result {
		result := new(client.Result)
		tooltest.Must(0, proto.Unmarshal(data, result))
		return result
	}
	h := &history{now: r.Now, operator: keys.Secret{Signing: r.Operator}, voters: r.Voters}
	for i, chain := range h.chains() {
		*chain = tooltest.Must(manifest.NewChain(keys.Standard, r.Chains[i]...))
	}
	for i, result := range h.results() {
		*result = decode(r.Results[i])
	}
	for _, data := range r.Rounds {
		h.rounds = append(h.rounds, decode(data))
	}
	return h
}
