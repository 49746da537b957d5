package review

import (
	"fmt"
)

// releaseRisks tells of the build that hosts will run, and of the limits that a trial is free of.
func (c comparison) releaseRisks() (lines []string) {
	was, now := c.was, c.now
	switch {
	case was.Switch.ID() == now.Switch.ID():
	case !now.Switch.Moves() && was.Switch.Named() && now.Switch.Format > was.Switch.Format:
		lines = append(lines, fmt.Sprintf("RELEASE %q BECOMES FINAL: hosts store format %d, and can never go back to a release that cannot read it", now.Switch.To.Name, now.Switch.Format))
	default:
		lines = append(lines, fmt.Sprintf("ALL HOSTS %v; compare the hashes with the published ones", now.Switch))
	}
	if now.Trial && !was.Trial {
		lines = append(lines, "THE NETWORK IS A TRIAL: it may have electorates that one lost disk makes unsafe, so let it switch nothing real")
	}
	if was.ArchiveKeep != now.ArchiveKeep {
		lines = append(lines, fmt.Sprintf("voters keep archived rounds for %v, and not for %v; 0s leaves it to each host", now.ArchiveKeep, was.ArchiveKeep))
	}
	return lines
}

// endRisks tells of the ends that the draft adds, and of its clearance.
func (c comparison) endRisks() []string {
	if c.chain == nil {
		return nil
	}
	var f findings
	for _, e := range c.now.Ends[min(len(c.was.Ends), len(c.now.Ends)):] {
		a := &c.now.Authorities[e.Authority]
		until := a.SlotStart(e.Below).UTC()
		own, _ := c.chain.HashAt(e.Term) // A left term may be past the chain's end.
		f.note(own == e.Manifest, "retired authorities whose rounds stay valid whatever becomes of their keys", "%q until %v", a.Name, until)
		f.note(own != e.Manifest, "TERMS OF A LEFT BRANCH, whose tallies are only in archives", "%q from %v until %v", a.Name, a.SlotStart(e.From).UTC(), until)
	}
	if cleared := c.now.Clearance; cleared != nil {
		return append(f.lines(), fmt.Sprintf("host %q has cleared it, so no host will ask again whether tallies or messages would be lost", c.now.Hosts[cleared.Host].Name))
	}
	return f.lines()
}
