package judge

import (
	"slices"
	"time"
)

// provable lists the attacks that the manual says must end in quarantine.
var provable = []string{
	"equivocate-ballot", "forge-vote", "equivocate-tally", "tamper-relay", "inject-relay",
	"fork-log", "break-chain", "falsify-log", "false-proof",
}

// proofTimes gives, for each accused, when each host first reported a proof.
func (r *run) proofTimes() map[string]map[int]time.Duration {
	times := map[string]map[int]time.Duration{}
	for _, alarm := range slices.Backward(r.Alarms) {
		if alarm.Twin {
			continue
		}
		if times[alarm.Accused] == nil {
			times[alarm.Accused] = map[int]time.Duration{}
		}
		times[alarm.Accused][alarm.Host] = alarm.At
	}
	return times
}

// onlyProved: each alarm's evidence verifies offline against the accused, and no host quarantines without one.
func (r *run) onlyProved(v *Verdict) {
	for _, alarm := range r.Alarms {
		e := r.evidence(alarm.Evidence)
		v.want(e.Alarm != nil && e.Alarm.Host == alarm.Accused && e.Alarm.Guilty != alarm.Twin,
			"%s accuses %s, which its evidence does not show. %s", r.name(alarm.Host), alarm.Accused, e.Error)
	}
	times := r.proofTimes()
	for _, view := range r.Views {
		for _, name := range view.Quarantined {
			_, ok := times[name][view.Host]
			v.want(ok, "%s quarantines %s, and never gave a proof", r.name(view.Host), name)
		}
	}
}

// honestFree: no honest host is accused or quarantined. No key ran twice, so a twin alarm is false too.
func (r *run) honestFree(v *Verdict) {
	accusers := map[string][]string{}
	for _, alarm := range r.Alarms {
		how := r.name(alarm.Host) + " at " + alarm.At.String()
		if e := r.evidence(alarm.Evidence); e.Alarm != nil {
			how += ": " + e.Alarm.Offence + ", " + e.Alarm.Explanation
		}
		accusers[alarm.Accused] = append(accusers[alarm.Accused], how)
	}
	for _, view := range r.Views {
		for _, name := range view.Quarantined {
			accusers[name] = append(accusers[name], r.name(view.Host)+" at the end")
		}
	}
	for _, h := range r.site.Hosts {
		if by := accusers[h.Name]; h.Honest() {
			v.want(len(by) == 0, "%s is accused %d times, first by %v", h.Name, len(by), by[:min(1, len(by))])
		}
	}
}

// caught: after all faults, lost disks included, every honest host quarantines each host that committed a provable offence.
func (r *run) caught(v *Verdict) {
	for _, h := range r.site.Hosts {
		if slices.Contains(provable, h.Attack) {
			for _, view := range r.Views {
				v.want(slices.Contains(view.Quarantined, h.Name), "%s did %s, and %s does not quarantine it", h.Name, h.Attack, r.name(view.Host))
			}
		}
	}
}

// proofSpread: within 5 s of any healthy host's having a proof, all that are joined to it have one.
func (r *run) proofSpread(v *Verdict) {
	for accused, times := range r.proofTimes() {
		due := map[int]time.Duration{}
		for holder, at := range times {
			healthy := r.partsDuring(at, at+proofSpread)
			for host := range r.site.Hosts {
				if earlier, ok := due[host]; host != holder && healthy.joined(holder, host) && (!ok || at+proofSpread < earlier) {
					due[host] = at + proofSpread
				}
			}
		}
		for host, by := range due {
			at, ok := times[host]
			v.want(ok && at <= by, "the proof against %s was due on %s at %v; came: %t, at %v", accused, r.name(host), by, ok, at)
		}
	}
}

// culpritOpensNothing: a host that holds a proof shows no later motion of the culprit's.
func (r *run) culpritOpensNothing(v *Verdict) {
	times := r.proofTimes()
	for _, m := range r.Motions {
		at, proved := times[m.Opener][m.Host]
		v.wantOr(!proved || m.At < at+reportSlack, diskLost, r.lostDisk(m.Host, at-reportSlack, m.At),
			"%v: at %v %s showed a motion by %s, whose proof it held at %v", m.Round, m.At, r.name(m.Host), m.Opener, at)
	}
}

// confinedIfNeeded: a quarantined host is confined if its cluster of quarantined hosts touches two parts of the rest, and else removed.
func (r *run) confinedIfNeeded(v *Verdict) {
	for _, view := range r.Views {
		among := func(names []string) func(int) bool {
			return func(host int) bool { return slices.Contains(names, r.name(host)) }
		}
		quarantined, retired := among(view.Quarantined), among(view.Retired)
		clusters, rest := r.label(quarantined), r.label(func(host int) bool { return !quarantined(host) && !retired(host) })
		for _, name := range view.Quarantined {
			touched := map[int]bool{}
			for host, h := range r.site.Hosts {
				for _, next := range h.Neighbours {
					if clusters.joined(r.site.Index(name), host) && rest[next] != 0 {
						touched[rest[next]] = true
					}
				}
			}
			v.want(slices.Contains(view.Confined, name) == (len(touched) > 1), "%s touches %d parts of the mesh, and %s calls %v confined", name, len(touched), r.name(view.Host), view.Confined)
		}
	}
}
