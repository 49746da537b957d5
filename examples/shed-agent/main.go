// Command shed-agent controls one feeder's breaker. It votes to shed load while the grid's
// frequency is low, and opens its breaker only on a tally that it has checked itself.
//
//	QMESH_CREDENTIAL=... shed-agent -api unix:api.sock -network IDENTITY -feeder 7 -meter hertz.txt
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

const lowHertz = 49.2

var (
	api       = flag.String("api", "unix:api.sock", "the host's API")
	identity  = flag.String("network", "", "the network's identity, which is all that this agent trusts")
	authority = flag.String("authority", "main", "the authority that may shed this feeder")
	feeder    = flag.String("feeder", "", "this agent's feeder")
	meter     = flag.String("meter", "hertz.txt", "a file that holds the present frequency")
)

func main() {
	flag.Parse()
	conn, err := client.Dial(*api)
	if err != nil {
		log.Fatal(err)
	}
	b := breaker{agent: conn.Agent(os.Getenv("QMESH_CREDENTIAL"))}
	log.Fatal(b.run(context.Background()))
}

type breaker struct {
	agent   *client.Agent
	network *verify.Network
	// lastSlot keeps an order that is still in force from being obeyed twice.
	lastSlot uint64
}

func (b *breaker) run(ctx context.Context) error {
	if err := b.loadManifests(ctx); err != nil {
		return err
	}
	log.Print("ready")
	interest := &client.Interest{Motions: true, Results: true, Evidence: true, Authorities: []string{*authority}}
	for events, err := range b.agent.Follow(ctx, interest) {
		if err != nil {
			return err
		}
		for _, motion := range events.GetMotions() {
			reply, err := b.vote(ctx, motion)
			if err != nil {
				log.Printf("vote on %q: %v", motion.GetId(), err)
				continue
			}
			log.Printf("vote on %q: %v %s", motion.GetId(), reply.GetStatus(), reply.GetReason())
		}
		for _, result := range events.GetResults() {
			if err := b.check(ctx, result); err != nil {
				log.Printf("the breaker stays as it is: %v", err)
				continue
			}
			log.Printf("OPENING the breaker of feeder %s", *feeder)
		}
	}
	return nil
}

func (b *breaker) vote(ctx context.Context, motion *client.Motion) (*client.VoteReply, error) {
	reading, _ := os.ReadFile(*meter) // A meter that cannot be read gives no number either.
	hertz, err := strconv.ParseFloat(strings.TrimSpace(string(reading)), 64)
	switch {
	case err != nil:
		return b.agent.Abstain(ctx, motion)
	case hertz < lowHertz:
		return b.agent.Vote(ctx, motion, "shed")
	}
	return b.agent.Vote(ctx, motion, "hold")
}

// check returns nil only for a new order to shed this feeder. The host could be compromised, so
// everything that it decides by comes from the evidence, and nothing from the result's other fields.
func (b *breaker) check(ctx context.Context, result *client.Result) error {
	if result.GetState() != client.Saved {
		return fmt.Errorf("%v: %q", result.GetState(), result.GetReason())
	}
	outcome, err := b.network.Outcome(result.GetEvidence())
	if errors.Is(err, verify.ErrCannotJudge) && b.loadManifests(ctx) == nil {
		outcome, err = b.network.Outcome(result.GetEvidence())
	}
	if err != nil {
		return err
	}
	if err := outcome.Allows(*authority, "shed", time.Now()); err != nil {
		return err
	}
	if string(outcome.Body) != "feeder "+*feeder {
		return fmt.Errorf("the order is for %q", outcome.Body)
	}
	if outcome.Slot <= b.lastSlot {
		return errors.New("the order is no newer than the last one obeyed")
	}
	b.lastSlot = outcome.Slot
	return nil
}

func (b *breaker) loadManifests(ctx context.Context) error {
	bundle, err := b.agent.Manifests(ctx)
	if err != nil {
		return err
	}
	network, err := verify.Open(*identity, bundle.GetManifests()...)
	if err == nil {
		b.network = network
	}
	return err
}
