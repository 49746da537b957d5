// Package qmeshv1 holds the messages of a host's API. The .proto files beside it define them.
package qmeshv1

// AddAlarm puts an alarm's evidence in the list for its kind.
func (x *Bundle) AddAlarm(alarm *Alarm) {
	if alarm.GetKind() == Alarm_KIND_TWIN {
		x.Twins = append(x.Twins, alarm.GetEvidence())
		return
	}
	x.Proofs = append(x.Proofs, alarm.GetEvidence())
}
