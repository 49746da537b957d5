package archive

import (
	"bufio"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

const timeLayout = "2006-01-02 15:04:05.000"

// Never is the end of a list that has none.
var Never = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

var columns = []string{
	"opened_utc", "authority", "slot", "motion", "result", "winner", "votes", "abstained", "not_counted",
	"agents", "opener", "expires_utc", "reason", "body", "body_base64",
}

// Decisions lists, as CSV, the verified outcomes of the rounds that were opened from From up to, and not including, To.
type Decisions struct {
	From, To time.Time
	// OpenEnded says that no dates were asked for, and so all that the archive holds.
	OpenEnded bool
	// Past says that To has passed, so that the list must hold the rounds that were still running then.
	Past bool
	// Authorities names those to list. If it is empty, all are.
	Authorities []string
	// Open returns the network of some manifests, if it is the trusted one.
	Open func(manifests [][]byte) (*verify.Network, error)
	// Lacks is set to what the list may be missing, in plain words.
	Lacks []string

	table *bufio.Writer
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
	if from >= below {
		return
	}
	until := "UTC on"
	if end := a.SlotStart(below); end.Before(Never) {
		until = "to " + end.UTC().Format(timeLayout) + " UTC"
	}
	d.Lacks = append(d.Lacks, fmt.Sprintf("%s, from %s %s: %s", a.Name, a.SlotStart(from).UTC().Format(timeLayout), until, why))
}

// chain returns a bundle's manifests, if they are the trusted network's.
func (d *Decisions) chain(bundle *qmeshv1.Bundle) (*manifest.Chain, error) {
	if _, err := d.Open(bundle.GetManifests()); err != nil && !errors.Is(err, verify.ErrCannotJudge) {
		return nil, err
	}
	return manifest.NewChain(keys.Standard, bundle.GetManifests()...)
}
