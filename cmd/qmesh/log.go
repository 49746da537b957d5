package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/hostlog"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// maxLast bounds the blocks that are listed, which are held in memory until the whole log is checked.
const maxLast = 10000

func newLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "log",
		Short: "Show and verify this host's log, whether it is running or stopped",
		Long: `Show and verify this host's log, whether it is running or stopped.

It reads the files in the host's folder, where a running host's last two seconds may not be yet.
Every block is checked: its signature, its place in the chain, and the signature of each frame
that it received or passed on.

Exit status: 0 the log is sound, 1 it is damaged or shows an offence, 2 it could not be read.`,
		Args: cobra.NoArgs,
	}
	folder, view := folderFlag(command), logViewFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		chain, err := folder.Chain()
		if err != nil {
			return err
		}
		host, err := folder.Owner(chain)
		if err != nil {
			return err
		}
		view.left = folder.LeftBranches()
		report, err := view.replay(chain, host, func(from block.LogPosition) (block.Page, error) {
			if err := command.Context().Err(); err != nil {
				return block.Page{}, err
			}
			return hostlog.In(folder.Data()).Page(from, 1<<20)
		})
		if err != nil {
			return err
		}
		return view.print(report)
	}
	return command
}

const cannotTell exitCode = 2

// logView replays a log and prints what it finds, for `log` and for `audit`.
type logView struct {
	out     *output
	last    int
	packets bool
	// left has the branches that the host has left, where those are known.
	left   []*manifest.Chain
	remote bool
}

func logViewFlags(command *cobra.Command) *logView {
	v := &logView{out: outputFlag(command)}
	command.Flags().IntVar(&v.last, "last", 10, "how many of the latest blocks to list")
	command.Flags().BoolVar(&v.packets, "packets", false, "list each packet of those blocks")
	return v
}

func (v *logView) replay(chain *manifest.Chain, host core.HostID, read func(block.LogPosition) (block.Page, error)) (*qmeshv1.LogReport, error) {
	if v.last < 0 || v.last > maxLast {
		return nil, fmt.Errorf("--last must be from 0 to %d", maxLast)
	}
	replay := hostlog.Replay{Chain: chain, Left: v.left, Remote: v.remote, Host: host, Keep: v.last}
	if err := replay.Run(read); err != nil {
		return nil, err
	}
	m := chain.Latest()
	report := &qmeshv1.LogReport{
		Host: m.Hosts[host].Name, Bytes: replay.Bytes, Incarnations: replay.Incarnations, Blocks: replay.Blocks, Frames: replay.Frames,
		Packets: replay.Packets, Missing: replay.Missing, Torn: replay.Torn, Damaged: replay.Damaged, Damage: replay.Notes, Unchecked: replay.Unchecked, Thinned: replay.Thinned,
	}
	for _, kept := range replay.Latest {
		report.Latest = append(report.Latest, describeBlock(m, kept))
	}
	if replay.Proof != nil {
		finding, err := proof.Verify(chain, *replay.Proof)
		if err != nil {
			return nil, fmt.Errorf("the log contradicts itself, but that cannot be proved: %w", err)
		}
		report.Offence, report.Proof = proof.Explain(chain, finding), proof.Encode(*replay.Proof)
	}
	return report, nil
}

func describeBlock(m *manifest.Manifest, kept hostlog.Block) *qmeshv1.LogBlock {
	name := func(host core.HostID) string {
		if int(host) >= len(m.Hosts) {
			return fmt.Sprintf("unknown host %d", host)
		}
		return m.Hosts[host].Name
	}
	add := func(frame *qmeshv1.LogFrame, e *block.Entry) {
		class := [core.NumClasses]string{"proof", "round", "message", "audit"}[e.Class()]
		frame.Packets = append(frame.Packets, &qmeshv1.LogPacket{Origin: name(e.Origin()), Destination: name(e.Destination()), Class: class, Hash: e.Hash().String()})
	}
	header := &kept.Header
	described := &qmeshv1.LogBlock{
		Time: kept.Logged.UTC().Format("2006-01-02T15:04:05.000Z07:00"), Incarnation: header.Incarnation.String(), Height: header.Height, Head: header.Head().String(),
	}
	for _, in := range kept.Received {
		frame := &qmeshv1.LogFrame{Neighbour: name(in.Header.Host)}
		for i := range in.Entries.Len() {
			add(frame, in.Entries.At(i))
		}
		described.Frames = append(described.Frames, frame)
	}
	for _, out := range kept.Sent {
		frame := &qmeshv1.LogFrame{Neighbour: name(out.To), Sent: true}
		if out.To == header.Host { // These came, and their connection ended before anyone signed for them.
			frame = &qmeshv1.LogFrame{}
		}
		for _, packet := range out.Packets() {
			add(frame, packet.Entry)
		}
		described.Frames = append(described.Frames, frame)
	}
	return described
}

func (v *logView) print(r *qmeshv1.LogReport) error {
	code := statusIf(r.GetDamaged() > 0 || r.GetOffence() != "")
	if code == 0 && r.GetUnchecked() > 0 {
		code = cannotTell
	}
	return v.out.show(r, code, func(p *page) {
		for _, b := range r.GetLatest() {
			v.writeBlock(p, b)
		}
		p.line("Host %q: %d blocks of %d incarnations in %d bytes, with %d frames received and %d packets sent.",
			r.GetHost(), r.GetBlocks(), r.GetIncarnations(), r.GetBytes(), r.GetFrames(), r.GetPackets())
		if r.GetMissing()+r.GetTorn() > 0 {
			p.line("%d blocks are missing and %d segments are cut short, as a crash or a full disk leaves them.", r.GetMissing(), r.GetTorn())
		}
		if r.GetThinned() > 0 {
			p.line("%d blocks lack the packets of a neighbour that flooded, and those that had no others are among the missing.", r.GetThinned())
		}
		if r.GetDamaged() > 0 {
			p.line("Damaged in %d places, which is no offence:", r.GetDamaged())
			for _, note := range r.GetDamage() {
				p.line("  %s", note)
			}
		}
		if r.GetUnchecked() > 0 {
			p.line("%d more blocks cannot be checked from here. They may be from a branch of the manifests that the host has left: run `qmesh log` on it.", r.GetUnchecked())
		}
		switch {
		case r.GetOffence() != "":
			p.line("Offence: %s", r.GetOffence())
		case r.GetBlocks() == 0:
			p.line("No block is kept, so nothing was verified.")
		case r.GetDamaged() > 0:
			p.line("The rest shows no offence.")
		default:
			p.line("These blocks are signed and chained, and all that they claim from neighbours is signed too.")
		}
	})
}

func (v *logView) writeBlock(p *page, b *qmeshv1.LogBlock) {
	line := fmt.Sprintf("%s  block %d  %.12s", b.GetTime(), b.GetHeight(), b.GetHead())
	way := func(frame *qmeshv1.LogFrame) string {
		if frame.GetSent() {
			return "to " + frame.GetNeighbour()
		}
		return "from " + cmp.Or(frame.GetNeighbour(), "a link that ended")
	}
	for _, frame := range b.GetFrames() {
		line += fmt.Sprintf("  %s: %d", way(frame), len(frame.GetPackets()))
	}
	p.row(line)
	if !v.packets {
		return
	}
	for _, frame := range b.GetFrames() {
		for _, packet := range frame.GetPackets() {
			p.row("", way(frame), packet.GetClass(), packet.GetOrigin()+" > "+packet.GetDestination(), packet.GetHash())
		}
	}
}
