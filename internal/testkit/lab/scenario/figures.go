package scenario

import "strings"

// Figures lists every number that result.json can hold, in the order in which reports show them.
// It lives here so that a misspelt [expect] line is refused before the run, not after it.
var Figures = expandFigures(`
	hosts cores dilation
	rounds.due rounds.saved rounds.late rounds.failed rounds.unopened rounds.cut_off rounds.unresolved rounds.spoiled
	rounds.saved_per_period rounds.refused rounds.periods_to_resume rounds.saved_share rounds.owed_share rounds.wrong rounds.lost rounds.owed rounds.owed_missed rounds.warmup_missed rounds.starved
	rounds.clear rounds.latency_ms.* rounds.close rounds.close_latency_ms.* rounds.saved_latency_ms.* rounds.floor_ms.* rounds.learned_ms.*
	rounds.tally_spread_ms.* rounds.failure_learned_ms.*
	rounds.takeover_ms.* rounds.rejoin_ms.* rounds.verified rounds.voters_ignored
	twins.alarms twins.missed twins.false
	messages.offered messages.acknowledged messages.delivered messages.undeliverable messages.refused
	messages.lost messages.duplicated messages.reordered messages.altered messages.owed_missed messages.expired_with_room
	messages.delivered_share messages.latency_ms.* messages.logged_per_host
	quarantine.honest quarantine.guilty quarantine.guilty_missed
	quarantine.detect_ms.* quarantine.spread_ms.* quarantine.stranded
	routing.busiest_before routing.busiest_after routing.pile_up routing.vs_shortest routing.recover_ms
	cost.cpu_per_host cost.cpu_busiest_host cost.cpu_worst_period cost.cpu_ms_per_round cost.bytes_per_round cost.lab_cpu
	cost.machine_worst_period cost.emulation_share cost.queued_share
	cost.rss_mib.* cost.disk_bytes_per_s.* cost.kernel_disk_bytes_per_s.* cost.link_bytes_per_s.* cost.audit_cpu_share cost.audit_byte_share
	cost.priced_cpu_per_host cost.priced_cpu_busiest_host
	links.full.+ links.spur_kbit.+ links.spur_gb_a_month.+ links.calm_backup_full.+
	links.far_hosts links.far_bytes_before links.far_bytes_during links.far_growth
	work.signed.+ work.checked.+ work.bundles_checked.+ work.frames.+ work.bytes.+
	work.round_bytes.+ work.message_bytes.+ work.audit_bytes.+ work.proof_bytes.+
	excuses.opener_unhealthy excuses.no_quorum excuses.too_far excuses.others_turn excuses.winner_out_of_reach excuses.saved_in_next_slot
	excuses.refused_in_overload excuses.refused_after_stall excuses.no_outcome excuses.unsigned_tally
	excuses.no_room excuses.mailbox_full excuses.cpu_full excuses.intruders_messages
	excuses.unprovable excuses.unseen_twin excuses.unrecorded_host
`)

// expandFigures splits a list of keys, in which a distribution ends in "*", and a mean with a maximum in "+".
func expandFigures(list string) []string {
	var keys []string
	for key := range strings.FieldsSeq(list) {
		if stem, ok := strings.CutSuffix(key, "*"); ok {
			keys = append(keys, stem+"p50", stem+"p99", stem+"max")
		} else if stem, ok := strings.CutSuffix(key, "+"); ok {
			keys = append(keys, stem+"mean", stem+"max")
		} else {
			keys = append(keys, key)
		}
	}
	return keys
}
