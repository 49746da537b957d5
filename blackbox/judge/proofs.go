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
