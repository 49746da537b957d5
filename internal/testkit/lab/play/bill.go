package play

import (
	"slices"
	"time"
)

// charge adds the price of some work to a host's bill, which is for the measured part.
func (m *member) charge(price time.Duration) {
	if now := m.now(); now >= 0 && now < m.plan.Scenario.Duration {
		m.bills[m.host] += price
	}
}

// addCosts gives the bills as shares of the reference core.
func (p *play) addCosts(figures map[string]float64) {
	var sum time.Duration
	for _, bill := range p.bills {
		sum += bill
	}
	measured := p.plan.Scenario.Duration.Seconds()
	figures["cost.priced_cpu_per_host"] = sum.Seconds() / measured / float64(len(p.bills))
	figures["cost.priced_cpu_busiest_host"] = slices.Max(p.bills).Seconds() / measured
}
