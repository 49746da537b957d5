package archive

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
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
	// Trusted holds the manifests that Open trusts, if any. They may be newer than the source's.
	Trusted [][]byte
	// Lacks is set to what the list may be missing, in plain words.
	Lacks []string
	// Unvouched is set to a sentence if the source cannot show whether anything is missing.
	Unvouched string
	// Skips, unless nil, leaves more authorities out. Visit, unless nil, takes each round in place of the CSV.
	Skips func(*manifest.Authority) bool
	Visit func(Round) error

	table Table
}

// Round is a verified outcome, its evidence, and the bundle whose manifests judged that.
type Round struct {
	*verify.Outcome
	Evidence []byte
	Source   *qmeshv1.Bundle
}

func roundsOf(report *verify.Report, evidence [][]byte, source *qmeshv1.Bundle) (rounds []Round) {
	for at, outcome := range report.Outcomes {
		rounds = append(rounds, Round{outcome, evidence[at], source})
	}
	return rounds
}

func (d *Decisions) add(rounds []Round) error {
	visit := d.Visit
	if visit == nil {
		visit = func(r Round) error { return d.table.Add(row(r.Outcome)...) }
	}
	for _, r := range rounds {
		if r.Opened.Before(d.From) || !r.Opened.Before(d.To) {
			continue
		}
		if err := visit(r); err != nil {
			return err
		}
	}
	return nil
}

// BodyText returns a motion's body as text if it is some, and otherwise in base 64.
func BodyText(body []byte) (text, binary string) {
	if utf8.Valid(body) {
		return string(body), ""
	}
	return "", base64.StdEncoding.EncodeToString(body)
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
	body, binary := BodyText(o.Body)
	return slices.Concat(
		[]string{o.Opened.UTC().Format(timeLayout), Text(o.Authority), strconv.FormatUint(o.Slot, 10), Text(o.ID), result, Text(o.Winner), Text(votesText(o))},
		counts,
		[]string{Text(o.Opener), o.Expires.UTC().Format(timeLayout), Text(o.Reason), Text(body), Text(binary)},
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
	if d.Skips != nil {
		authorities = slices.DeleteFunc(authorities, d.Skips)
	}
	return authorities, nil
}

// noteUnseen names the rounds that the trusted manifests allow, and of which a source with none after a given number cannot know.
func (d *Decisions) noteUnseen(number uint64, offered [][]byte) error {
	if len(d.Trusted) == 0 {
		return nil
	}
	chain, err := manifest.NewChainTrusting(keys.Standard, d.Trusted, offered)
	if err != nil {
		return err
	}
	for id := range chain.Latest().Authorities {
		if a := &chain.Latest().Authorities[id]; len(d.Authorities) == 0 || slices.Contains(d.Authorities, a.Name) {
			from := archiveindex.UnseenFrom(chain, manifest.AuthorityID(id), number)
			d.lack(a, from, endOfTime, fmt.Sprintf("the source has no manifest after %d, and has not heard of their voters", number))
		}
	}
	return nil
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
