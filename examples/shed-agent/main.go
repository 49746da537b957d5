// Command shed-agent controls one feeder's breaker. It votes to shed load while the grid's
// frequency is low, and leaves it to an actuator to check the tallies and hand over each order once.
//
//	QMESH_CREDENTIAL=... shed-agent -api unix:api.sock -network IDENTITY -feeder 7 -meter hertz.txt -state orders.state
package main

import (
	"context"
	"flag"
	"log"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/verify"
)

const lowHertz = 49.2

var (
	api       = flag.String("api", "unix:api.sock", "the host's API")
	identity  = flag.String("network", "", "the network's identity, which is all that this agent trusts")
	authority = flag.String("authority", "main", "the authority that may shed this feeder")
	feeder    = flag.String("feeder", "", "this agent's feeder")
	meter     = flag.String("meter", "hertz.txt", "a file that holds the present frequency")
	state     = flag.String("state", "orders.state", "the file that records which orders are done")
)

func main() {
	flag.Parse()
	conn, err := client.Dial(*api)
	if err != nil {
		log.Fatal(err)
	}
	agent := conn.Agent(os.Getenv("QMESH_CREDENTIAL"))
	orders, err := actuator.Open(actuator.Config{
		Host: agent, Network: *identity, Authority: *authority, State: *state,
		Subject: func(o *verify.Outcome) (string, bool) { return *feeder, string(o.Body) == "feeder "+*feeder },
		Missed: func(order actuator.Order) {
			if !order.Superseded {
				log.Printf("ALARM: order %s expired before it was carried out", order.ID)
			}
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	ctx := context.Background()
	go func() { log.Fatal(keepVoting(ctx, agent)) }()
	log.Fatal(orders.Run(ctx, act))
}

// act gets only verified orders for this feeder that are in force. Returning nil finishes one for good.
func act(_ context.Context, order actuator.Order) error {
	switch {
	case order.Superseded:
		log.Print("the breaker stays as it is: a newer order has overtaken this one")
	case order.Winner != "shed":
		log.Printf("the breaker stays as it is: %q won", order.Winner)
	case order.Interrupted:
		log.Printf("MAKING SURE that the breaker of feeder %s is open", *feeder)
	default:
		log.Printf("OPENING the breaker of feeder %s", *feeder)
	}
	return nil
}

func keepVoting(ctx context.Context, agent *client.Agent) error {
	log.Print("ready")
	for motion, err := range agent.Motions(ctx) {
		if err != nil {
			return err
		}
		reply, err := vote(ctx, agent, motion)
		if err != nil {
			log.Printf("vote on %q: %v", motion.GetId(), err)
			continue
		}
		log.Printf("vote on %q: %v %s", motion.GetId(), reply.GetStatus(), reply.GetReason())
	}
	return nil
}

func vote(ctx context.Context, agent *client.Agent, motion *client.Motion) (*client.VoteReply, error) {
	reading, _ := os.ReadFile(*meter) // A meter that cannot be read gives no number either.
	hertz, err := strconv.ParseFloat(strings.TrimSpace(string(reading)), 64)
	switch {
	case err != nil || math.IsNaN(hertz):
		return agent.Abstain(ctx, motion)
	case hertz < lowHertz:
		return agent.Vote(ctx, motion, "shed")
	}
	return agent.Vote(ctx, motion, "hold")
}
