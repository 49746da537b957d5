// Package node puts a host's protocol cores together. The daemon and the
// simulator each supply the world around it, in a core.Env.
package node

import (
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/escrow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
)

// Node is one incarnation of a host. Only its loop may touch it.
type Node struct {
	Env        *core.Env
	Relay      *relay.Relay
	Presence   *presence.Presence
	Quarantine *quarantine.Keeper
	Routes     *route.Router
	Gather     *gather.Gatherer
	Rounds     *round.Service
	Proposals  *intake.Intake
	Feed       *follow.Feed
	Mailbox    *mailbox.Mailbox
	Witness    *witness.Witness
	Escrow     *escrow.Escrow
	// Watch does nothing until its Start is called.
	Watch *watch.Watch
	// Upgrade changes no release until its Start is called.
	Upgrade *upgrade.Pilot
	Changes *change.Judge
}

// New builds the cores on an Env that has its identity, Loop, Disk and Links.
// They do nothing until Env.Started fires.
func New(env *core.Env) *Node {
	n := &Node{Env: env}
	n.Relay = relay.New(env)
	env.RoundPackets = func() uint64 {
		stats := n.Relay.Stats()
		return stats.Sent[core.ClassRound].Packets + stats.Delivered[core.ClassRound].Packets
	}
	n.Presence = presence.New(env)
	n.Quarantine = quarantine.New(env)
	n.Routes = route.New(env)
	n.Gather = gather.New(env)
	n.Rounds = round.New(env, n.Gather)
	n.Proposals = intake.New(env, n.Rounds)
	n.Feed = follow.New(env, n.Rounds, n.Quarantine, n.Presence)
	n.Mailbox = mailbox.New(env)
	n.Witness = witness.New(env, n.Relay)
	n.Escrow = escrow.New(env)
	n.Watch = watch.New(env, n.Relay, n.Rounds)
	n.Upgrade = upgrade.New(env, n.Watch)
	n.Changes = change.New(env, n.Quarantine, n.Rounds, n.Mailbox, n.Watch, n.Upgrade)
	return n
}

// EndBatch ends a batch of events.
func (n *Node) EndBatch() { n.Env.EndBatch() }
