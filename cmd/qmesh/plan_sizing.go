package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/operator/sizing"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// roomFlag returns the room that --disk will have given.
func roomFlag(command *cobra.Command) sizing.Room {
	room := sizing.Room{}
	command.Flags().Func("disk", "the `GB` that each host has for history, or HOST=GB for one; they must last a year", func(text string) error {
		split := strings.LastIndexByte(text, '=')
		gigabytes, err := strconv.ParseFloat(text[split+1:], 64)
		if err != nil || gigabytes <= 0 || math.IsNaN(gigabytes) {
			return errors.New("want a number of gigabytes above 0, such as 32")
		}
		room[text[:max(0, split)]] = gigabytes * 1e9
		return nil
	})
	return room
}

func checkRoomNames(room sizing.Room, mesh *topology.Topology) error {
	for _, host := range slices.Sorted(maps.Keys(room)) {
		if _, ok := mesh.Index(host); !ok && host != "" {
			return fmt.Errorf("--disk: the topology has no host %q", host)
		}
	}
	return nil
}

// sizingFlags returns a function that reads what the flags and a topology say of links, load and machines.
func sizingFlags(command *cobra.Command) func(*topology.Topology) (sizing.Given, error) {
	given := sizing.Given{Room: roomFlag(command)}
	var rate string
	var machines []string
	flags := command.Flags()
	flags.StringVar(&rate, "rate", "", "the rate of links for which the topology gives none, such as 10Mbit")
	flags.DurationVar(&given.Delay, "delay", 0, "the one-way delay of links for which the topology gives none")
	flags.DurationVar(&given.Think, "think", 0, "the longest that an agent takes to vote")
	flags.IntVar(&given.Messages, "messages", 0, "the messages that each host sends, relays or receives in a second")
	flags.IntVar(&given.PayloadBytes, "message-bytes", 100, "the size of a message")
	flags.StringArrayVar(&machines, "machine", nil, "a file from \"qmesh measure\" for all hosts, or HOST=FILE for one")
	return func(mesh *topology.Topology) (_ sizing.Given, err error) {
		if given.Delay < 0 || given.Think < 0 || given.Messages < 0 || given.PayloadBytes < 0 {
			return given, errors.New("--delay, --think, --messages and --message-bytes cannot be negative")
		}
		if rate != "" {
			given.Rate, err = topology.ParseRate(rate)
			if err != nil {
				return given, fmt.Errorf("--%w", err)
			}
		}
		given.Links, given.Machines = mesh.Links, map[string]*sizing.Machine{}
		for _, text := range machines {
			split := strings.LastIndexByte(text, '=')
			host := text[:max(0, split)]
			if _, ok := mesh.Index(host); !ok && host != "" {
				return given, fmt.Errorf("--machine: the topology has no host %q", host)
			}
			given.Machines[host], err = sizing.ReadMachine(text[split+1:])
			if err != nil {
				return given, err
			}
		}
		return given, checkRoomNames(given.Room, mesh)
	}
}

// printLoads lists the fullest links, or all.
func printLoads(w io.Writer, links []sizing.Link, all bool) {
	fmt.Fprintln(w, "\nLINK\tHAS\tCARRIES IDLE\tCALM\tATTACKED\tNEEDS\tGB A CALM MONTH")
	for at, l := range links {
		if at == namesShown && !all {
			fmt.Fprintf(w, "and %d more, which --all lists\n", len(links)-at)
			break
		}
		has := sizing.Rate(l.Rate)
		if l.Rate == 0 {
			has = "?"
		} else if l.Backup {
			has += ", a backup"
		}
		fmt.Fprintf(w, "%s - %s\t%s\t%s\t%s\t%s\t%s\t%.1f\n", l.A, l.B, has,
			sizing.Rate(l.Idle), sizing.Rate(l.Calm), sizing.Rate(l.Attacked), sizing.Rate(l.Needs), l.CalmAMonth/1e9)
	}
}

func printSizing(w io.Writer, r *sizing.Report, all bool) {
	printLoads(w, r.Links, all)
	links := slices.SortedFunc(slices.Values(r.Links), func(x, y sizing.Link) int { return cmp.Compare(x.NeedsWithMessages, y.NeedsWithMessages) })
	hosts := slices.SortedFunc(slices.Values(r.Hosts), func(x, y sizing.Host) int { return cmp.Compare(x.NeedsWithMessages, y.NeedsWithMessages) })
	fmt.Fprintln(w, "\nTHE LEAST FOR\tA PERIOD OF FLOODS\tWITH THE MESSAGES\tDISK WRITES A YEAR")
	link := func(title string, l sizing.Link) {
		fmt.Fprintf(w, "%s\t%s\t%s\t\n", title, sizing.Rate(l.Needs), sizing.Rate(l.NeedsWithMessages))
	}
	host := func(title string, h sizing.Host) {
		fmt.Fprintf(w, "%s\t%.2f server cores\t%.2f server cores\t%.2f TB\n", title, h.Needs, h.NeedsWithMessages, h.WritesAYear/1e12)
	}
	busiestLink := links[len(links)-1]
	link("the median link", links[len(links)/2])
	link(fmt.Sprintf("the busiest, %s - %s", busiestLink.A, busiestLink.B), busiestLink)
	if l := slices.MaxFunc(links, func(x, y sizing.Link) int { return cmp.Compare(x.Needs, y.Needs) }); l.Needs > busiestLink.Needs {
		link(fmt.Sprintf("the most flooded, %s - %s", l.A, l.B), l)
	}
	for _, kind := range []string{"ordinary host", "junction"} {
		if some := slices.DeleteFunc(slices.Clone(hosts), func(h sizing.Host) bool { return h.Junction != (kind == "junction") }); len(some) > 0 {
			busiest := some[len(some)-1]
			host(fmt.Sprintf("the median %s, of %d", kind, len(some)), some[len(some)/2])
			host(fmt.Sprintf("the busiest, %s, with %d links", busiest.Name, busiest.Links), busiest)
		}
	}
	var sum sizing.Host
	for _, h := range hosts {
		sum.Needs, sum.NeedsWithMessages, sum.WritesAYear = sum.Needs+h.Needs, sum.NeedsWithMessages+h.NeedsWithMessages, sum.WritesAYear+h.WritesAYear
	}
	host("all hosts together", sum)
	a := r.Authorities[0]
	fmt.Fprintf(w, "\nAuthority %s has least time. Of its %d ms, paths take %d, disks %d and agents %d, which leaves links and cores %d.\n",
		a.Name, a.Deadline, a.Paths, a.Syncs, a.Thinking, max(0, a.Left))

	idle := slices.MaxFunc(links, func(x, y sizing.Link) int { return cmp.Compare(x.Idle, y.Idle) })
	fmt.Fprintf(w, "With no rounds and no messages, link %s - %s carries most: up to %s each way, or %.1f GB a month in both.\n",
		idle.A, idle.B, sizing.Rate(idle.Idle), idle.IdleAMonth/1e9)
	slowest := slices.MaxFunc(hosts, func(x, y sizing.Host) int {
		return cmp.Or(cmp.Compare(x.CopySeconds, y.CopySeconds), cmp.Compare(x.HistoryADay, y.HistoryADay))
	})
	fmt.Fprintf(w, "With a new disk, host %s copies up to %.1f MB for each day of history", slowest.Name, slowest.HistoryADay/1e6)
	if slowest.CopySeconds > 0 {
		fmt.Fprintf(w, ", which takes its fastest link at least %.0f minutes", math.Ceil(slowest.CopySeconds/60))
	}
	fmt.Fprintln(w, ".")
	slices.SortStableFunc(hosts, func(x, y sizing.Host) int { return cmp.Compare(x.GrowsAYear, y.GrowsAYear) })
	fullest := hosts[len(hosts)-1]
	fmt.Fprintf(w, "History takes %.1f GB more of the median host's disk each year, and %.1f GB of %s's.\n", hosts[len(hosts)/2].GrowsAYear/1e9, fullest.GrowsAYear/1e9, fullest.Name)

	printSome(w, "CANNOT CARRY THE LOAD, so rounds could be lost under attack, or messages at any time:", r.Problems)
	printSome(w, "Would be slowed during floods:", r.Warnings)
	unknownLinks := len(slices.DeleteFunc(links, func(l sizing.Link) bool { return l.Rate != 0 }))
	unknownHosts := len(slices.DeleteFunc(hosts, func(h sizing.Host) bool { return h.Has != 0 }))
	fmt.Fprintln(w)
	if len(r.Problems) == 0 {
		fmt.Fprintf(w, "%d links and %d hosts were checked, and can carry a period of floods, and the messages in a calm one.\n", len(r.Links)-unknownLinks, len(r.Hosts)-unknownHosts)
	}
	if r.UnknownDelays > 0 {
		fmt.Fprintf(w, "Taken to have no delay: %d links for which none is given (--delay).\n", r.UnknownDelays)
	}
	if unknownLinks+unknownHosts > 0 {
		fmt.Fprintf(w, "Not checked: %d links without a rate (--rate), and %d hosts without a --machine.\n", unknownLinks, unknownHosts)
	}
}

func printSome(w io.Writer, title string, lines []string) {
	if len(lines) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%s\n", title)
	shown := map[string]int{} // By the first word, so that a thousand links hide no host.
	left := 0
	for _, line := range lines {
		kind, _, _ := strings.Cut(line, " ")
		shown[kind]++
		if shown[kind] <= namesShown {
			fmt.Fprintf(w, "  %s\n", line)
		} else {
			left++
		}
	}
	if left > 0 {
		fmt.Fprintf(w, "  and %d more, which --json lists\n", left)
	}
}
