package archive

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
	"github.com/quarantine-mesh/qmesh/verify"
)

const timeLayout = "2006-01-02 15:04:05.000"

var columns = []string{
	"opened_utc", "authority", "slot", "motion", "result", "winner", "votes", "abstained", "not_counted",
	"agents", "opener", "expires_utc", "reason", "body", "body_base64",
}

// Decisions lists, as CSV, the verified outcomes of the rounds that were opened from From up to, and not including, To.
type Decisions struct {
	From, To time.Time
	// OpenEnded says that no dates were asked for, and so all that the archive holds.
	OpenEnded bool
	// Authorities names those to list. If it is empty, all are.
	Authorities []string
	// Open returns the network of some manifests, if it is the trusted one.
	Open func(manifests [][]byte) (*verify.Network, error)
	// Lacks is set to what the list may be missing, in plain words.
	Lacks []string

	table *bufio.Writer
	// files holds what has been read of an archive, and newest is its last signed index, or nil.
	files  verify.Archive
	newest *qmeshv1.ArchiveIndex
}

func (d *Decisions) begin(out io.Writer) error {
	if _, err := io.WriteString(out, byteOrderMark); err != nil {
		return err
	}
	d.table = bufio.NewWriter(out)
	return writeRow(d.table, columns)
}

func (d *Decisions) end() error { return d.table.Flush() }

func (d *Decisions) add(outcomes []*verify.Outcome) error {
	for _, o := range outcomes {
		if o.Opened.Before(d.From) || !o.Opened.Before(d.To) {
			continue
		}
		if err := writeRow(d.table, row(o)); err != nil {
			return err
		}
	}
	return nil
}

func row(o *verify.Outcome) []string {
	result, counts := "failed", []string{"", "", ""}
	if o.Saved {
		result, counts = "decided", []string{strconv.Itoa(o.Abstained), strconv.Itoa(o.Agents - len(o.Ballots) + len(o.Silent)), strconv.Itoa(o.Agents)}
	}
	if o.Saved && o.Winner == "" {
		result = string(o.Verdict)
	}
	if o.Unconfirmed {
		result += " (unconfirmed)"
	}
	body, binary := string(o.Body), ""
	if !utf8.Valid(o.Body) {
		body, binary = "", base64.StdEncoding.EncodeToString(o.Body)
	}
	return slices.Concat(
		[]string{o.Opened.UTC().Format(timeLayout), cell(o.Authority), strconv.FormatUint(o.Slot, 10), cell(o.ID), result, cell(o.Winner), cell(votesText(o))},
		counts,
		[]string{cell(o.Opener), o.Expires.UTC().Format(timeLayout), cell(o.Reason), cell(body), cell(binary)},
	)
}

// wanted returns the authorities of a manifest that are to be listed.
func (d *Decisions) wanted(m *manifest.Manifest) (authorities []*manifest.Authority, err error) {
	for _, name := range d.Authorities {
		if _, ok := m.AuthorityByName(name); !ok {
			return nil, fmt.Errorf("there is no authority %q", name)
		}
	}
	for i := range m.Authorities {
		if len(d.Authorities) == 0 || slices.Contains(d.Authorities, m.Authorities[i].Name) {
			authorities = append(authorities, &m.Authorities[i])
		}
	}
	return authorities, nil
}

// slots returns the slots in which a listed round may have been opened.
func (d *Decisions) slots(a *manifest.Authority) (from, below uint64) {
	return a.SlotAt(d.From), a.SlotAt(d.To.Add(-1)) + 1
}

// lack notes that the list cannot vouch for some of an authority's slots.
func (d *Decisions) lack(a *manifest.Authority, from, below uint64, why string) {
	first, end := d.slots(a)
	from, below = max(from, first), min(below, end)
	if from < below {
		d.Lacks = append(d.Lacks, fmt.Sprintf("%s, from %s to %s UTC: %s", a.Name, a.SlotStart(from).UTC().Format(timeLayout), a.SlotStart(below).UTC().Format(timeLayout), why))
	}
}

// FromArchive lists the decisions in an archive. It reads only the files that may hold some, and the next one, which shows if the last is missing.
func (d *Decisions) FromArchive(out io.Writer, dir string) error {
	series, err := roundFiles(dir)
	if err != nil {
		return err
	}
	newest, err := d.newestManifest(dir, series)
	if err != nil {
		return err
	}
	authorities, err := d.wanted(newest)
	if err != nil {
		return err
	}
	if err := d.begin(out); err != nil {
		return err
	}
	for _, a := range authorities {
		if err := d.addFiles(a, series[prefix(a.Name)]); err != nil {
			return err
		}
		for _, r := range d.files.Altered() {
			if r.GetAuthority() == a.Name {
				d.lack(a, r.GetFromSlot(), r.GetBelowSlot(), "their file was changed after its index was signed")
			}
		}
	}
	if d.files.Unindexed() {
		d.Lacks = append(d.Lacks, "any authority: a signed index of the archive is missing")
	}
	return d.end()
}

func (d *Decisions) newestManifest(dir string, series map[string][]roundFile) (newest *manifest.Manifest, err error) {
	if len(series) == 0 {
		return nil, fmt.Errorf("%s holds no rounds written by `qmesh archive`", dir)
	}
	paths, err := signedIndexes(dir)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		if _, err := d.check(path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	paths = paths[max(0, len(paths)-1):]
	for _, files := range series {
		paths = append(paths, files[len(files)-1].path)
	}
	for _, path := range paths {
		bundle, err := Read(path)
		d.newest = cmp.Or(d.newest, bundle.GetIndex())
		if err != nil {
			return nil, err
		}
		m, err := d.latest(bundle)
		if err != nil {
			return nil, err
		}
		if newest == nil || m.Number > newest.Number {
			newest = m
		}
	}
	return newest, nil
}

func (d *Decisions) latest(bundle *qmeshv1.Bundle) (*manifest.Manifest, error) {
	if _, err := d.Open(bundle.GetManifests()); err != nil {
		return nil, err
	}
	chain, err := manifest.NewChain(keys.Standard, bundle.GetManifests()...)
	if err != nil {
		return nil, err
	}
	return chain.Latest(), nil
}

func (d *Decisions) addFiles(a *manifest.Authority, files []roundFile) error {
	from, below := d.slots(a)
	for len(files) > 1 && files[1].from <= from {
		files = files[1:]
	}
	var covered []*verify.Coverage
	for i := 0; i < len(files) && (i == 0 || files[i-1].from < below); i++ {
		report, err := d.check(files[i].path)
		if err != nil {
			return fmt.Errorf("%s: %w", files[i].path, err)
		}
		if report.Coverage == nil || report.Coverage.Authority != a.Name {
			return fmt.Errorf("%s does not hold the rounds that its name says", files[i].path)
		}
		if err := d.add(report.Outcomes); err != nil {
			return err
		}
		covered = append(covered, report.Coverage)
	}
	joined, err := verify.Join(covered)
	if len(joined) == 0 {
		d.lack(a, from, below, "the archive holds none of its rounds")
		return err
	}
	c := joined[0]
	if c.Earlier != 0 {
		d.lack(a, 0, c.Earlier+1, "the archive begins later")
	}
	for _, gap := range c.Gaps {
		d.lack(a, gap.From, gap.Below, "the archive has a gap")
	}
	for _, r := range d.newest.GetStranded() {
		if r.GetAuthority() == a.Name {
			d.lack(a, r.GetFromSlot(), r.GetBelowSlot(), "too few voters were left to close these slots")
		}
	}
	// An earlier release did not say which authorities were up to date, and passed over those that were retired.
	complete := slices.Contains(d.newest.GetComplete(), a.Name) || (d.newest == nil && !a.Retired)
	for _, r := range d.newest.GetRounds() {
		complete = complete && (r.GetAuthority() != a.Name || r.GetBelowSlot() <= c.Below)
	}
	if !complete || (!d.OpenEnded && !a.Retired) {
		d.lack(a, c.Below, below, "the archive ends earlier")
	}
	return nil
}

func (d *Decisions) check(path string) (*verify.Report, error) {
	bundle, err := Read(path)
	if err != nil {
		return nil, err
	}
	network, err := d.Open(bundle.GetManifests())
	if err != nil {
		return nil, err
	}
	report, err := network.Bundle(bundle)
	if err == nil {
		d.files.Add(report)
	}
	return report, err
}

// FromHost lists the decisions that a host holds, or can fetch through the mesh.
func (d *Decisions) FromHost(ctx context.Context, out io.Writer, host qmeshv1connect.AgentServiceClient) error {
	exported, err := host.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
	if err != nil {
		return err
	}
	network, err := d.Open(exported.Msg.GetManifests())
	if err != nil {
		return err
	}
	newest, err := d.latest(exported.Msg)
	if err != nil {
		return err
	}
	authorities, err := d.wanted(newest)
	if err != nil {
		return err
	}
	if err := d.begin(out); err != nil {
		return err
	}
	for _, a := range authorities {
		if err := d.addSlots(ctx, host, network, a); err != nil {
			return err
		}
	}
	return d.end()
}

func (d *Decisions) addSlots(ctx context.Context, host qmeshv1connect.AgentServiceClient, network *verify.Network, a *manifest.Authority) error {
	from, below := d.slots(a)
	from, err := d.skipToOldest(ctx, host, a, from)
	if err != nil {
		return err
	}
	// unsure is a run of slots in one state that is no outcome, and not empty either.
	var unsure []*qmeshv1.Result
	noteUnsure := func() {
		if len(unsure) > 0 {
			d.lack(a, unsure[0].GetSlot(), unsure[len(unsure)-1].GetSlot()+1, unsure[0].GetReason())
		}
		unsure = nil
	}
	defer noteUnsure()
	// Archived slots are followed to the next round, which may show that they were empty.
	for ; from < below || (len(unsure) > 0 && unsure[0].GetState() == client.Archived); from += pageSlots {
		slots, err := listSlots(ctx, host, a.Name, from)
		if err != nil || len(slots) == 0 {
			return err
		}
		page := &qmeshv1.Bundle{}
		for _, slot := range slots {
			if len(unsure) > 0 && unsure[0].GetState() == client.Archived && noRoundSince(unsure[0], slot) {
				unsure = nil
			}
			if len(unsure) > 0 && (slot.GetState() != unsure[0].GetState() || len(slot.GetEvidence()) > 0) {
				noteUnsure()
			}
			if len(slot.GetEvidence()) > 0 {
				page.Outcomes = append(page.Outcomes, slot.GetEvidence())
			} else if slot.GetState() != client.Empty && slot.GetState() != client.Open {
				unsure = append(unsure[:min(len(unsure), 1)], slot)
			}
		}
		report, err := network.Bundle(page)
		if err != nil {
			return err
		}
		if err := d.add(report.Outcomes); err != nil {
			return err
		}
	}
	return nil
}

// skipToOldest returns the first slot from a given one on in which the mesh may still hold a round.
func (d *Decisions) skipToOldest(ctx context.Context, host qmeshv1connect.AgentServiceClient, a *manifest.Authority, from uint64) (uint64, error) {
	extent, err := extentOf(ctx, host, a.Name)
	switch {
	case connect.CodeOf(err) == connect.CodeFailedPrecondition:
		d.lack(a, from, math.MaxUint64, "no quorum of its voters has answered")
		return math.MaxUint64, nil
	case err != nil:
		return 0, err
	}
	d.lack(a, from, min(extent.GetArchivedBelow(), extent.GetOldestSlot()), "the hosts have pruned these rounds, so list them from an archive")
	return max(from, extent.GetOldestSlot()), nil
}
