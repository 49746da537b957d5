package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/internal/operator/incident"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const progressEvery = 2 * time.Second

func newIncidentCommand() *cobra.Command {
	var trust verifier
	var since, until, dir, out string
	command := &cobra.Command{
		Use:   "incident HOST --since DATE [--archive FOLDER]",
		Short: "Report what a host did: its proof, who depended on it, and each decision that it opened, voted in or tipped",
		Long: `Write a folder that reports what a host did, from another host or from an archive alone.
It has a page for people, the same as JSON and CSV, and the evidence for "qmesh verify".

A DATE is written as for "qmesh decisions". An archive lacks all that came after its last run, unless --until is earlier.

Exit status: 0 the report is whole, 1 it may lack what it names, 2 an error.`,
		Args: cobra.ExactArgs(1),
	}
	host, flags := targetFlags(command), command.Flags()
	flags.StringVar(&since, "since", "", "the first date to report on")
	flags.StringVar(&until, "until", "", "the last date to report on (default: the newest round)")
	flags.StringVar(&dir, "archive", "", "read this folder of \"qmesh archive\", and ask no host")
	flags.StringVar(&out, "out", "", "the folder to make (default: incident-HOST)")
	trust.addTrustFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("since"))
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		list := &archive.Decisions{Open: trust.open}
		if list.From, list.To, err = parseDates(since, until, time.Now()); err != nil {
			return errors.New(strings.Replace(err.Error(), "--from", "--since", 1))
		}
		if list.Trusted, err = trust.trusted(); err != nil {
			return err
		}
		list.Past = list.To.Before(time.Now())
		q := &incident.Inquiry{Host: args[0], Rounds: list}
		if dir != "" {
			q.Source, q.Read = "the archive "+dir, func() error { return list.FromArchive(io.Discard, dir) }
			q.Dossier, err = archive.ReadDossier(dir, q.Host, list.To, list.Open)
		} else {
			list.Open = trust.orHostsOwn()
			err = inquireAtHost(command.Context(), host, q)
		}
		if err == nil {
			err = writeIncident(command, q, cmp.Or(out, "incident-"+url.PathEscape(q.Host)))
		}
		if err != nil && !errors.Is(err, needsAttention) {
			return errors.New(printable(inPlainWords(err).Error()))
		}
		return err
	}
	return command
}

// askHearing has a host ask all the others for an answer, and then takes its status.
func askHearing(ctx context.Context, host *target) (archive.Hearing, *qmeshv1.StatusResponse, error) {
	request := &qmeshv1.HostsRequest{Releases: true, Afresh: true}
	roll, err := ask(ctx, host, operatorService, operatorCalls.Hosts, request)
	if err == nil && !roll.GetAfresh() { // Version 7 gives the last answers until they are old.
		select {
		case <-ctx.Done():
		case <-time.After(upgrade.ReusedFor(len(roll.GetHosts()))):
		}
		roll, err = ask(ctx, host, operatorService, operatorCalls.Hosts, request)
	}
	if err != nil {
		return archive.Hearing{}, nil, err
	}
	status, err := ask(ctx, host, operatorService, operatorCalls.Status, &qmeshv1.StatusRequest{})
	return archive.HearingOf(roll, status), status, err
}

func inquireAtHost(ctx context.Context, host *target, q *incident.Inquiry) error {
	hearing, status, err := askHearing(ctx, host)
	if err != nil {
		return err
	}
	q.Source, q.Taken = "the host "+status.GetHost(), status.GetTaken().AsTime()
	if status.GetHost() == q.Host {
		return fmt.Errorf("%s could leave out what it likes: ask another host, or give --archive", q.Host)
	}
	accusedAt := map[string]time.Time{}
	for _, view := range status.GetTroubled() {
		state := view.GetState()
		if accused := state == qmeshv1.HostView_STATE_CONFINED || state == qmeshv1.HostView_STATE_REMOVED || state == qmeshv1.HostView_STATE_TWIN; accused {
			accusedAt[view.GetName()] = view.GetSince().AsTime()
		}
	}
	q.Accused = accusedAt[q.Host]
	conn, credential, err := host.connect("")
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, conn.Close)
	agent := client.Service(conn, credential, agentService)
	alarms, err := agent.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{What: &qmeshv1.ExportRequest_Host{Host: q.Host}}))
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return err
	}
	manifests, err := agent.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
	if err != nil {
		return err
	}
	if q.Bundle = manifests.Msg; alarms != nil {
		q.Bundle.Proofs, q.Bundle.Twins = alarms.Msg.GetProofs(), alarms.Msg.GetTwins()
	}
	q.Lacks = hearing.Lacks(q.Host, q.Bundle)
	all, err := agent.Poll(ctx, connect.NewRequest(&qmeshv1.FollowRequest{Alarms: true}))
	if err != nil {
		return err
	}
	q.Convicted = map[string]time.Time{}
	for _, alarm := range all.Msg.GetAlarms() {
		if alarm.GetKind() != qmeshv1.Alarm_KIND_TWIN && alarm.GetHost() != q.Host {
			q.Convicted[alarm.GetKey()] = accusedAt[alarm.GetHost()]
		}
	}
	q.Read = func() error { return q.Rounds.FromHost(ctx, io.Discard, agent) }
	return nil
}

func writeIncident(command *cobra.Command, q *incident.Inquiry, out string) error {
	working, done := context.WithCancel(command.Context())
	var progress sync.WaitGroup
	progress.Go(func() {
		for {
			select {
			case <-working.Done():
				return
			case <-time.After(progressEvery):
				fmt.Fprintf(command.ErrOrStderr(), "%d rounds verified\n", q.Checked.Load())
			}
		}
	})
	r, err := q.Write(command.Context(), out)
	done()
	progress.Wait()
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Of %d rounds, %s opened %d, voted in %d and tipped %d. Proofs and twin alarms: %d. Hosts that depended on it: %d.\nRead %s\n",
		r.Rounds, printable(r.Host), r.Opened, r.Voted, r.Tipped, len(r.Alarms), len(r.Dependants), filepath.Join(out, "report.html"))
	for _, lack := range r.Lacks {
		fmt.Fprintln(command.ErrOrStderr(), "The report may lack", printable(lack))
	}
	if len(r.Lacks) > 0 {
		return needsAttention
	}
	return nil
}
