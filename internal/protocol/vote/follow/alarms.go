package follow

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
)

// Alarm is a proof or a twin alarm. One of the two is nil.
type Alarm struct {
	Proof *quarantine.Record
	Twin  *presence.Twin

	number uint64
}

// Alarms returns one for each key and kind, oldest first. The caller must not change them.
func (f *Feed) Alarms() []Alarm { return f.alarms }

// watchAlarms waits for the start, since a host recalls proofs after its cores are built.
func (f *Feed) watchAlarms(proofs *quarantine.Keeper, twins *presence.Presence) {
	onProof := func(record *quarantine.Record) { f.onAlarm(Alarm{Proof: record}) }
	onTwin := func(twin *presence.Twin) { f.onAlarm(Alarm{Twin: twin}) }
	f.env.Started.Watch(func() {
		for _, record := range proofs.Records() {
			onProof(record)
		}
		for _, twin := range twins.Twins() {
			onTwin(twin)
		}
		proofs.Added.Watch(onProof)
		twins.Alarmed.Watch(onTwin)
		twins.Recalled.Watch(onTwin)
	})
}

func (f *Feed) onAlarm(alarm Alarm) {
	f.lastAlarm++
	alarm.number = f.lastAlarm
	f.alarms = slices.DeleteFunc(f.alarms, func(old Alarm) bool { return old.Twin != nil && alarm.Twin != nil && old.Twin.Key == alarm.Twin.Key })
	f.alarms = append(f.alarms, alarm)
	for who := range f.each {
		if who.Alarms {
			who.cursor.alarms = f.lastAlarm
			f.send(who, &Events{Alarms: []Alarm{alarm}})
		}
	}
}

func (f *Feed) missedAlarms(who *Follower) (missed []Alarm) {
	for _, alarm := range f.alarms {
		if who.Alarms && alarm.number > who.cursor.alarms {
			missed, who.cursor.alarms = append(missed, alarm), alarm.number
		}
	}
	return missed
}
