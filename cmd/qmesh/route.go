package main

import (
	"strings"

	"github.com/spf13/cobra"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func newRouteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "route A B",
		Short: "Show the path from one host to another, what it avoids, and why",
		Long: `Show the path from one host to another, what it avoids, and why.

Each sender keeps its own suspicions, so ask host A for the path that it really uses.

Exit status: 0 there is a path, 1 there is none, 2 no answer.`,
		Args: cobra.ExactArgs(2),
	}
	host, out := targetFlags(command), outputFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		route, err := ask(command.Context(), host, operatorService, operatorCalls.Route, &qmeshv1.RouteRequest{From: args[0], To: args[1]})
		if err != nil {
			return err
		}
		return out.show(route, statusIf(len(route.GetPath()) == 0), func(p *page) { writeRoute(p, route) })
	}
	return command
}

func writeRoute(p *page, route *qmeshv1.RouteResponse) {
	if len(route.GetPath()) > 0 {
		p.row("path", strings.Join(route.GetPath(), " > "))
	}
	p.row("why", route.GetWhy())
	for _, path := range route.GetDisjoint() {
		p.row("disjoint", strings.Join(path.GetHosts(), " > "))
	}
	if len(route.GetUnavoidable()) > 0 {
		p.row("every path crosses", strings.Join(route.GetUnavoidable(), " "))
	}
	for _, avoided := range route.GetAvoided() {
		what := "host " + avoided.GetHost()
		if avoided.GetPeer() != "" {
			what = "link " + avoided.GetHost() + " to " + avoided.GetPeer()
		}
		p.row("avoids", what+": "+avoided.GetWhy())
	}
}
