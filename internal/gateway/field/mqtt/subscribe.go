package mqtt

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// Subscriptions are asked for in waves of so many requests. Each has one topic, since brokers limit their number and do not say to what.
const leastWave, firstWave, mostWave = 8, 64, 512

// topics returns those of the points, and first the ones that the gateway votes by.
func (b *broker) topics() []string {
	var voting, others []string
	for _, topic := range slices.Sorted(maps.Keys(b.inputs)) {
		if slices.ContainsFunc(b.inputs[topic], func(s subscriber) bool { return s.Votes }) {
			voting = append(voting, topic)
		} else {
			others = append(others, topic)
		}
	}
	return append(voting, others...)
}

// subscribe returns the topics that the broker has refused. A quota or a rule of access may allow them later.
// A command may be on the line behind one wave, so they grow only while they are answered quickly.
func (b *broker) subscribe(s *session, topics []string) (refused []string) {
	for size := firstWave; len(topics) > 0; {
		wave, began := topics[:min(size, len(topics))], time.Now()
		refusals := make([]error, len(wave))
		var asking sync.WaitGroup
		for i, topic := range wave {
			asking.Go(func() { refusals[i] = s.subscribe(topic) })
		}
		if asking.Wait(); s.life.Err() != nil {
			return nil
		}
		for i, err := range refusals {
			if err != nil {
				b.fail(wave[i], err)
				refused = append(refused, wave[i])
			}
		}
		if topics = topics[len(wave):]; time.Since(began) < s.timeout/2 {
			size = min(2*size, mostWave)
		} else {
			size = max(size/2, leastWave)
		}
	}
	return refused
}

func (s *session) subscribe(topic string) error {
	// A bridge sends an old value again as if it were new. Only the flag that it was published with shows this.
	request := &packets.Subscribe{Subscriptions: []packets.SubOptions{{Topic: topic, QoS: atMostOnce, RetainAsPublished: true}}}
	if err := s.fits(request); err != nil {
		return fmt.Errorf("a subscription to %q is too long: %w", topic, err)
	}
	answer, err := ask[*packets.Suback](s.life, s, request)
	if err == nil && (len(answer.Reasons) != 1 || answer.Reasons[0] >= firstRefusal) {
		return fmt.Errorf("the broker refuses a subscription to %q: %s", topic, answer.Reason(0))
	}
	return err
}
