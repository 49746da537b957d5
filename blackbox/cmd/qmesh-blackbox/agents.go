package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/blackbox/agents"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
)

var errRate = errors.New("--rate must be 1 or more")

func open(dir string) (*site.Site, *tls.Config, error) {
	s, err := site.Load(dir)
	if err != nil {
		return nil, nil, err
	}
	config, err := site.ClientTLS(dir)
	return s, config, err
}

func agentsCommand() *cobra.Command {
	c := &cobra.Command{
		Use:   "agents SITE RECORD",
		Short: "Play all agents until interrupted, let the mesh settle, and write the record",
		Args:  cobra.ExactArgs(2),
	}
	rate := c.Flags().Uint16("rate", 20, "messages a second from each host")
	bin := c.Flags().String("bin", "bin", "the folder with qmesh, for the operator's commands")
	limit := c.Flags().Duration("for", 10*time.Minute, "end the load after this long at the latest; the record is held in memory")
	c.RunE = func(c *cobra.Command, args []string) error {
		if *rate == 0 {
			return errRate
		}
		s, config, err := open(args[0])
		if err != nil {
			return err
		}
		office, err := site.NewOffice(*bin, args[0])
		if err != nil {
			return err
		}
		load, err := agents.Start(context.WithoutCancel(c.Context()), s, office, config, int(*rate), patience(c))
		if err != nil {
			return err
		}
		fmt.Fprintln(c.OutOrStdout(), "all hosts can vote, and the load is on")
		ctx, cancel := context.WithTimeout(c.Context(), *limit)
		defer cancel()
		<-ctx.Done()
		return load.Finish().Save(args[1])
	}
	return c
}

func awaitSaveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "await-save SITE AUTHORITY",
		Short: "Exit as soon as an authority's first host has saved a tally, so that a fault can follow",
		Args:  cobra.ExactArgs(2),
		RunE: func(c *cobra.Command, args []string) error {
			s, config, err := open(args[0])
			if err != nil {
				return err
			}
			authority := s.Authority(args[1])
			if authority == nil {
				return fmt.Errorf("%s has no authority %q", args[0], args[1])
			}
			return agents.AwaitSave(c.Context(), config, &s.Hosts[authority.Proposers[0]], authority.Name)
		},
	}
}

func awaitReadyCommand() *cobra.Command {
	c := &cobra.Command{Use: "await-ready SITE --machine N", Short: "Exit once a machine's hosts have caught up, so that the next disk can be replaced", Args: cobra.ExactArgs(1)}
	machine := c.Flags().Int("machine", 0, "the machine's place in the list, from 0")
	c.RunE = func(c *cobra.Command, args []string) error {
		s, config, err := open(args[0])
		if err != nil {
			return err
		}
		return agents.AwaitReady(c.Context(), s, config, *machine)
	}
	return c
}
