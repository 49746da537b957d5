// Command shed-authority asks the electorate whether to shed a feeder, and reports the checked answer.
//
//	QMESH_CREDENTIAL=... shed-authority -api unix:api.sock -network IDENTITY -feeder 7 -event storm-41
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

var (
	api       = flag.String("api", "unix:api.sock", "the host's API")
	identity  = flag.String("network", "", "the network's identity")
	authority = flag.String("authority", "main", "the authority to propose to")
	feeder    = flag.String("feeder", "", "the feeder to shed")
	event     = flag.String("event", "", "a name for this occasion")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	conn, err := client.Dial(*api)
	if err != nil {
		return err
	}
	defer conn.Close()
	agent := conn.Agent(os.Getenv("QMESH_CREDENTIAL"))
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	// Decide opens the round again if it fails, and waits while it is overdue.
	proposal := &client.Proposal{
		Authority:  *authority,
		Id:         *event + "/" + *feeder,
		Body:       []byte("feeder " + *feeder),
		Options:    []string{"shed", "hold"},
		ValidForMs: 10_000,
	}
	result, err := agent.Decide(ctx, proposal)
	if err != nil {
		return err
	}
	bundle, err := agent.Manifests(ctx)
	if err != nil {
		return err
	}
	outcome, err := check(bundle, result)
	if err != nil {
		return fmt.Errorf("the host calls it saved, so actuators may obey it. Ask again with the same -event: %w", err)
	}
	return report(outcome, proposal)
}

// check judges a result as actuators do, also while a handover waits. It only reports. A program that acts must store the term too: see Network.Remember.
func check(bundle *client.Bundle, result *client.Result) (*verify.Outcome, error) {
	network, err := verify.Open(*identity, bundle.GetManifests()...)
	if err != nil {
		return nil, err
	}
	network.Remember(*authority, 0)
	if err := network.Learn(bundle.GetBoundaries()...); err != nil {
		return nil, err
	}
	return network.Outcome(result.GetEvidence())
}

func report(outcome *verify.Outcome, proposal *client.Proposal) error {
	// The evidence is true, but only the host says that it answers this proposal.
	if outcome.ID != proposal.GetId() || !bytes.Equal(outcome.Body, proposal.GetBody()) || !slices.Equal(outcome.Options, proposal.GetOptions()) {
		return fmt.Errorf("the host gave the tally of another motion, %q", outcome.ID)
	}
	fmt.Print(outcome.Explain(time.Now()))
	if err := outcome.Allows(*authority, "shed", time.Now()); err != nil {
		return err
	}
	fmt.Printf("%s is to be shed\n", outcome.Body)
	return nil
}
