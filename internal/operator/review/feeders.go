package review

import (
	"slices"
	"strconv"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// dispatchRisks tells who may shed what.
func (c comparison) dispatchRisks() []string { return append(c.feederRisks(), c.grantRisks()...) }

func mayBeShed(f *manifest.Feeder) bool { return !f.Retired && (f.Ordered || f.UnderFrequency) }

// feederRisks only counts the feeders of a first table. Later a new one may be an exempt one under another name.
func (c comparison) feederRisks() []string {
	f := findings{everyName: len(c.was.Feeders) > 0}
	for id := range c.now.Feeders {
		now := &c.now.Feeders[id]
		if id >= len(c.was.Feeders) {
			f.note(mayBeShed(now), "new feeders that may be shed", "%q", now.Name)
			f.note(!mayBeShed(now), "new feeders that are exempt", "%q", now.Name)
			continue
		}
		was := &c.was.Feeders[id]
		stays := mayBeShed(was) && mayBeShed(now)
		rewired := now.Device != was.Device || !slices.Equal(now.Points, was.Points) || !slices.Equal(now.Gateways, was.Gateways)
		f.note(mayBeShed(now) && !mayBeShed(was), "FEEDERS NO LONGER EXEMPT", "%q", now.Name)
		f.note(now.Retired && !was.Retired, "feeders retired", "%q (was %s)", now.Name, was.Use())
		f.note(mayBeShed(was) && !now.Retired && now.Use() != was.Use(), "feeders with another use", "%q (%s)", now.Name, now.Use())
		f.note(stays && now.Authority != was.Authority, "feeders under another authority", "%q", now.Name)
		f.note(stays && now.Group != was.Group, "feeders in another group", "%q (%q, was %q)", now.Name, now.Group, was.Group)
		f.note(stays && now.Priority != was.Priority, "feeders with another priority", "%q (%d, was %d)", now.Name, now.Priority, was.Priority)
		f.note(stays && now.UsualKW != was.UsualKW, "feeders with another usual load", "%q (%d kW, was %d)", now.Name, now.UsualKW, was.UsualKW)
		f.note(stays && now.LongestOff != was.LongestOff, "feeders with another longest time off", "%q (%v, was %v)", now.Name, now.LongestOff, was.LongestOff)
		f.note(rewired, "feeders on other gateways, devices or points", "%q", now.Name)
	}
	return f.lines()
}

func (c comparison) grantRisks() []string {
	f := findings{everyName: true}
	for i := range c.now.Grants {
		now := &c.now.Grants[i]
		was, words := sameGrant(c.was, now), c.now.DescribeGrant(now)
		f.note(was == nil || c.was.DescribeGrant(was) != words, "NEW RIGHTS TO ORDER", "%s", words)
		heading := "FEEDERS THAT " + strconv.Quote(c.now.Agents[now.Agent].Name) + " COULD NOT ORDER OFF BEFORE"
		for id := 0; was != nil && id < len(c.now.Feeders); id++ {
			could := id < len(c.was.Feeders) && covers(was, &c.was.Feeders[id])
			f.note(!could && covers(now, &c.now.Feeders[id]), heading, "%q", c.now.Feeders[id].Name)
		}
	}
	for i := range c.was.Grants {
		was := &c.was.Grants[i]
		f.note(sameGrant(c.now, was) == nil, "dispatchers who may no longer order", "%q in %q", c.was.Agents[was.Agent].Name, c.was.Authorities[was.Authority].Name)
	}
	return f.lines()
}

// sameGrant returns a body's grant to the same dispatcher in the same authority, or nil.
func sameGrant(b *manifest.Body, g *manifest.Grant) *manifest.Grant {
	for i := range b.Grants {
		if manifest.CompareGrants(&b.Grants[i], g) == 0 {
			return &b.Grants[i]
		}
	}
	return nil
}

func covers(g *manifest.Grant, f *manifest.Feeder) bool {
	return !f.Retired && f.Ordered && f.Authority == g.Authority && (len(g.Groups) == 0 || slices.Contains(g.Groups, f.Group))
}
