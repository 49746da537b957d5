package judge

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
)

const (
	// lookBack is the most time before a breach that its trace covers. It is more than the longest expiry.
	lookBack = 35 * time.Second
	// leadIn is how long before a breach's first moment its trace begins.
	leadIn = 3 * time.Second
	// mostAlike is how many lines of one kind a trace quotes from a log: the first and the last.
	mostAlike = 12
)

var (
	hostWords   = regexp.MustCompile(`\bh\d+\b`)
	slotWords   = regexp.MustCompile(`(\w+)/(\d+)`)
	momentWords = regexp.MustCompile(`\b(?:at|from|to) (\d[\d.hmµn]*s)\b`)
	// logHead is what each line of a log begins with.
	logHead = regexp.MustCompile(`^\{"time":"[^"]*","level":"\w*","msg":|"host":"\w*",?|\}$`)
	// hostPlaces finds where a log gives hosts by their places in the manifest.
	hostPlaces = regexp.MustCompile(`\b(path|next|to):\[?\d+(,\d+)*`)
	digits     = regexp.MustCompile(`\d+`)
)

// episode is a breach, with those of the same hosts that followed soon after it.
type episode struct {
	text     string
	hosts    []int
	slot     record.Slot
	from, to time.Duration
	breaches int
}

// Trace tells what went on around some breaches of each promise, spread over the run, so that they can be
// understood without the record. It quotes the hosts' files in logs.
func (r Report) Trace(w io.Writer, examples int, logs fs.FS) {
	for _, v := range r.Verdicts {
		episodes := r.run.episodes(v.Breaches)
		shown := min(examples, len(episodes))
		for n := range shown {
			place := n * len(episodes) / shown
			e := episodes[place]
			fmt.Fprintf(w, "\n== %s, episode %d of %d, with %d breaches: %s\n", v.Name, place+1, len(episodes), e.breaches, e.text)
			for _, line := range slices.Concat(r.run.cast(e), r.run.events(e), r.run.pace(e), r.run.slotStory(e), r.run.quotes(e, logs)) {
				fmt.Fprintln(w, "  ", line)
			}
		}
	}
}

func (r *run) episodes(breaches []string) (episodes []episode) {
	var all []episode
	for _, text := range breaches {
		all = append(all, r.locate(text))
	}
	slices.SortStableFunc(all, func(a, b episode) int { return cmp.Compare(a.to, b.to) })
	for _, e := range all {
		at := slices.IndexFunc(episodes, func(first episode) bool { return slices.Equal(first.hosts, e.hosts) && e.to-first.to < recovery })
		if at < 0 {
			at, episodes = len(episodes), append(episodes, e)
		}
		episodes[at].breaches++
	}
	return episodes
}

// locate reads the hosts, the slot and the times out of a breach's words. One that gives no time is about its slot's, or else the end of the load.
func (r *run) locate(text string) episode {
	e := episode{text: text}
	for _, name := range hostWords.FindAllString(text, -1) {
		if host := r.site.Index(name); host >= 0 && !slices.Contains(e.hosts, host) {
			e.hosts = append(e.hosts, host)
		}
	}
	moments := []time.Duration{r.LoadEnded}
	if words := slotWords.FindStringSubmatch(text); words != nil && r.site.Authority(words[1]) != nil {
		e.slot.Authority = words[1]
		e.slot.Number, _ = strconv.ParseUint(words[2], 10, 64) // These are digits.
		a := r.site.Authority(e.slot.Authority)
		start := a.SlotStart(e.slot.Number).Sub(r.Start)
		moments = []time.Duration{start, start + a.Period + a.Deadline}
	}
	var named []time.Duration
	for _, words := range momentWords.FindAllStringSubmatch(text, -1) {
		if at, err := time.ParseDuration(words[1]); err == nil && at > 0 {
			named = append(named, at)
		}
	}
	if len(named) > 0 {
		moments = named
	}
	last := slices.Max(moments)
	first := slices.Min(slices.DeleteFunc(moments, func(at time.Duration) bool { return at < last-lookBack }))
	e.from, e.to = first-leadIn, last+reportSlack
	return e
}

func seconds(d time.Duration) string { return fmt.Sprintf("%.2f", d.Seconds()) }

// cast places an episode's hosts.
func (r *run) cast(e episode) (lines []string) {
	place := func(host int) string {
		h := &r.site.Hosts[host]
		words := fmt.Sprintf("%s (machine %d", h.Name, h.Machine)
		if h.Rotates {
			words += ", rotates its key"
		}
		if slices.Contains(r.site.Archivers, host) {
			words += ", archiver"
		}
		if !h.Honest() {
			words += ", does " + h.Attack
		}
		return words + ")"
	}
	for _, host := range e.hosts {
		var neighbours []string
		for _, next := range r.site.Hosts[host].Neighbours {
			neighbours = append(neighbours, place(next))
		}
		lines = append(lines, place(host)+" is next to "+strings.Join(neighbours, ", "))
	}
	for _, archiver := range r.site.Archivers {
		lines = append(lines, "pruned slots are read from "+place(archiver))
	}
	return lines
}

// events lists the faults and manifests of an episode, and those from which the mesh may still have been recovering.
func (r *run) events(e episode) []string {
	lines := []string{fmt.Sprintf("times are in seconds from %s; this is about %s to %s", r.Start.UTC().Format(time.RFC3339Nano), seconds(e.from), seconds(e.to))}
	for _, f := range slices.SortedFunc(slices.Values(r.faults), func(a, b record.Fault) int { return a.From.Compare(b.From) }) {
		if from, to := f.From.Sub(r.Start), f.To.Sub(r.Start); from <= e.to && e.from-lookBack <= to {
			lines = append(lines, fmt.Sprintf("%s to %s: %s of machines %v", seconds(from), seconds(to), f.Kind, f.Machines))
		}
	}
	for _, p := range r.Published {
		if p.Signed <= e.to && e.from-lookBack <= p.Answered {
			lines = append(lines, fmt.Sprintf("%s: %s took manifest %d, %s", seconds(p.Answered), r.name(p.Host), p.Manifest, r.site.Changes[p.Manifest-2].Note))
		}
	}
	return lines
}

// pace tells a mesh that was slow everywhere, as it is when short of CPU, from one in which only the episode's hosts were.
func (r *run) pace(e episode) []string {
	all, own := map[time.Duration][]time.Duration{}, map[time.Duration][]time.Duration{}
	for _, s := range r.Streams {
		for _, f := range fates(s) {
			if f.delivered && e.from <= f.At && f.At <= e.to {
				second := f.At.Truncate(time.Second)
				all[second] = append(all[second], f.deliveredAt-f.At)
				if slices.Contains(e.hosts, s.From) {
					own[second] = append(own[second], f.deliveredAt-f.At)
				}
			}
		}
	}
	medians := func(delays map[time.Duration][]time.Duration) (words string) {
		for _, second := range slices.Sorted(maps.Keys(delays)) {
			slices.Sort(delays[second])
			words += fmt.Sprintf(" %d:%s", second/time.Second, seconds(delays[second][len(delays[second])/2]))
		}
		return words
	}
	return []string{"median delay of all messages, by the second of sending:" + medians(all), "of those that these hosts sent:" + medians(own)}
}

// slotStory tells who opened an episode's slot, and when hosts showed its motions and reported each state.
func (r *run) slotStory(e episode) (lines []string) {
	for _, p := range slices.Concat(r.Proposals, r.Repeats) {
		if p.Slot == e.slot {
			lines = append(lines, fmt.Sprintf("%s: %s got the slot for %s; repeated: %t", seconds(p.Answered), r.name(p.Host), p.ID, p.Repeated))
		}
	}
	times := map[string][]time.Duration{}
	for _, m := range r.Motions {
		if m.Slot == e.slot {
			times["showed "+m.ID] = append(times["showed "+m.ID], m.At)
		}
	}
	for _, result := range r.Results {
		if result.Slot == e.slot && result.Source == record.Followed {
			said := fmt.Sprint("said ", result.State)
			times[said] = append(times[said], result.At)
		}
	}
	for _, did := range slices.Sorted(maps.Keys(times)) {
		at := times[did]
		lines = append(lines, fmt.Sprintf("%s to %s, median %s: %d hosts %s", seconds(at[0]), seconds(at[len(at)-1]), seconds(at[len(at)/2]), len(at), did))
	}
	return lines
}

type logEntry struct {
	Time  time.Time
	Msg   string
	line  string
	place int // among those of its kind, from 1
}

// quotes gives what an episode's hosts logged meanwhile, by their own clocks.
func (r *run) quotes(e episode, logs fs.FS) (lines []string) {
	for _, host := range e.hosts {
		text, err := fs.ReadFile(logs, r.site.Hosts[host].Log())
		if err != nil {
			lines = append(lines, err.Error())
		}
		var entries []logEntry
		counts := map[string]int{}
		for line := range strings.SplitSeq(string(text), "\n") {
			entry := logEntry{line: line}
			if json.Unmarshal([]byte(line), &entry) != nil {
				continue
			}
			if at := entry.Time.Sub(r.Start); e.from <= at && at <= e.to {
				counts[entry.Msg]++
				entry.place = counts[entry.Msg]
				entries = append(entries, entry)
			}
		}
		for _, entry := range entries {
			at, count := seconds(entry.Time.Sub(r.Start)), counts[entry.Msg]
			if entry.place <= mostAlike/2 || entry.place > count-mostAlike/2 {
				lines = append(lines, fmt.Sprintf("%s %s: %s", at, r.name(host), r.shorten(entry.line)))
			} else if entry.place == mostAlike/2+1 {
				lines = append(lines, fmt.Sprintf("%s %s: %s, %d times more", at, r.name(host), entry.Msg, count-mostAlike))
			}
		}
	}
	return lines
}

// shorten leaves of a log's line what its quote does not say already, and gives hosts their names. A manifest lists them in the order of those.
func (r *run) shorten(line string) string {
	var names []string
	for _, h := range r.site.Hosts {
		names = append(names, h.Name)
	}
	slices.Sort(names)
	return hostPlaces.ReplaceAllStringFunc(strings.ReplaceAll(logHead.ReplaceAllString(line, ""), `"`, ""), func(field string) string {
		return digits.ReplaceAllStringFunc(field, func(number string) string {
			if place, err := strconv.Atoi(number); err == nil && place < len(names) {
				return names[place]
			}
			return number
		})
	})
}
