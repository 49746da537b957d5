package agents

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	plainPairs = 12
	// cursorlessPairs are further pairs, whose receivers forget to confirm one answer in unconfirmedOdds.
	cursorlessPairs = 6
	unconfirmedOdds = 10
	briefExpiry     = 2 * time.Second
	// askEvery is how often a sender asks for the receipts that it lacks.
	askEvery = 2 * time.Second
	// lateRepeat is how long after its receipt a consumed message may be asked about, and sent again.
	lateRepeat = 70 * time.Second
	// longestAbsence is also the longest that a receiver stays before it leaves again.
	longestAbsence = 25 * time.Second
	// stolenLetters is how many messages the stolen host leaves in an inbox before it is revoked.
	stolenLetters = 20
	letterFormat  = "letter %d"
)

// letterGaps is the time between a sender's messages, by its habit.
var letterGaps = [...]time.Duration{record.Sessionless: 100 * time.Millisecond, record.ManySessions: 150 * time.Millisecond, record.OneSession: 25 * time.Millisecond}

// sender follows the manual's rules for a program in another language. Only its goroutine touches the pair's letters.
type sender struct {
	*Load
	dice    site.Dice
	pair    *record.Pair
	service qmeshv1connect.MailServiceClient
	to      string
	session uint64
	open    []int // the letters that have no final receipt, in order
	audited int   // the letters before this one have had their chance of a late repeat
}

func (l *Load) newSender(from, to *host, agent int, habit record.Habit) *sender {
	pair := &record.Pair{From: from.index, To: to.index, Habit: habit}
	l.note(func(r *record.Record) { r.Pairs = append(r.Pairs, pair) })
	dice := l.site.Dice("letters", from.index, to.index, habit)
	return &sender{
		Load: l, dice: dice, pair: pair, service: plainService(from, agent, qmeshv1connect.NewMailServiceClient),
		to: to.Agents[plainAgent].Name, session: dice.Uint64()>>1 + 1,
	}
}

func (l *Load) startLetters() {
	hosts := slices.DeleteFunc(l.honest(), func(h *host) bool { return len(h.Agents) <= plainAgent })
	l.site.Dice("pairs").Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	pairs := min(plainPairs+cursorlessPairs, len(hosts)-1)
	for n, to := range hosts[:pairs] {
		from := hosts[n+1]
		if n%5 == 4 { // Both agents on one host, so that one disk holds both ends.
			from = to
		}
		s := l.newSender(from, to, 0, record.Habit(n%len(letterGaps)))
		s.pair.NoCursor = n >= plainPairs
		l.note(func(*record.Record) { l.unfinished++ })
		l.listeners.Go(s.run)
		l.listeners.Go(func() { l.comeAndGo(s.pair) })
	}
	stolen := l.newSender(l.hosts[l.site.Stolen()], hosts[pairs], 0, record.Sessionless)
	l.workers.Go(stolen.sendBeforeRevocation)
}

func (s *sender) run() {
	for asked := s.now(); sleep(s.working, letterGaps[s.pair.Habit]); {
		expiry := longExpiry
		if s.dice.IntN(int(10*time.Second/letterGaps[s.pair.Habit])) == 0 {
			expiry = briefExpiry
		}
		if last := len(s.pair.Letters) - 1; s.pair.Habit == record.Sessionless || last < 0 || len(s.pair.Letters[last].Taken) > 0 {
			s.write(expiry)
		}
		if s.now() > asked+askEvery {
			s.ask()
			s.repeatLate()
			asked = s.now()
		}
	}
	// The first pause gives the receiver, who stays from now on, time for what the sender's host has forgotten.
	for pause := callLimit; sleep(s.listening, pause) && len(s.open) > 0; pause = askEvery {
		s.ask()
	}
	s.note(func(*record.Record) { s.unfinished-- })
}

// sendBeforeRevocation leaves messages for a receiver that comes only once its host has the last manifest.
func (s *sender) sendBeforeRevocation() {
	sleep(s.working, s.site.Changes[len(s.site.Changes)-1].After-longestAbsence)
	for len(s.pair.Letters) < stolenLetters && sleep(s.working, time.Second) {
		s.write(time.Hour)
	}
	for sleep(s.working, time.Second) {
		status, _ := call(s.working, s.hosts[s.pair.To].operator().Status, &qmeshv1.StatusRequest{}) // Its host may be down.
		if status.GetManifest() == s.site.Newest() {
			s.collect(s.pair, nil, callLimit, s.dice)
			return
		}
	}
}

func payload(letter int) []byte { return fmt.Appendf(nil, letterFormat, letter) }

func (s *sender) write(expiry time.Duration) {
	n := len(s.pair.Letters)
	letter := &record.Letter{Checksum: crc32.ChecksumIEEE(payload(n)), Expiry: expiry, Called: s.now()}
	switch s.pair.Habit {
	case record.ManySessions:
		letter.Session, letter.Number = s.session+uint64(n), 1
	case record.OneSession:
		letter.Session, letter.Number = s.session, uint64(n+1)
	}
	s.pair.Letters = append(s.pair.Letters, letter)
	if s.send(n) || s.pair.Habit != record.Sessionless {
		s.open = append(s.open, n)
	}
}

// send reports whether the host took the letter.
func (s *sender) send(n int) bool {
	letter := s.pair.Letters[n]
	batch := &qmeshv1.Batch{To: s.to, Session: letter.Session, First: letter.Number, Payloads: [][]byte{payload(n)}, Expiry: durationpb.New(letter.Expiry)}
	batch.Again = letter.Tries > 0
	letter.Tries++
	for before := n - 1; s.pair.Habit == record.OneSession && before >= 0 && s.pair.Letters[before].Final != 0; before-- {
		batch.Skip++
	}
	answer, err := call(s.listening, s.service.Send, batch)
	if err != nil || len(answer.Receipts) == 0 {
		return false
	}
	if s.pair.Habit == record.Sessionless {
		letter.Session, letter.Number = answer.Receipts[0].Session, answer.Receipts[0].First
	}
	letter.Taken = append(letter.Taken, s.now())
	s.hear(letter, answer)
	return true
}

// hear reports whether some receipt names the letter.
func (s *sender) hear(letter *record.Letter, answer *qmeshv1.Receipts) bool {
	at := slices.IndexFunc(answer.Receipts, func(r *qmeshv1.Receipt) bool { return r.First <= letter.Number && letter.Number <= r.Last })
	if at < 0 {
		if len(letter.Taken) > 0 {
			letter.Forgotten = append(letter.Forgotten, s.now())
		}
		return false
	}
	receipt := answer.Receipts[at]
	letter.Acknowledged = letter.Acknowledged || receipt.State == client.MessageAcknowledged
	if letter.Final == 0 && (receipt.State == client.MessageConsumed || receipt.State == client.MessageUndeliverable) {
		letter.Final, letter.FinalAt, letter.MayHaveArrived = receipt.State, s.now(), receipt.MayHaveArrived
	}
	return true
}

func (s *sender) receipts(letter *record.Letter) (*qmeshv1.Receipts, error) {
	return call(s.listening, s.service.GetReceipts, &qmeshv1.GetReceiptsRequest{To: s.to, Session: letter.Session})
}

// ask gets the receipts of the open letters, and sends again those that the host does not know. It stops at the first failure.
func (s *sender) ask() {
	defer func() {
		s.open = slices.DeleteFunc(s.open, func(n int) bool {
			letter := s.pair.Letters[n]
			return letter.Final != 0 || s.pair.Habit == record.Sessionless && len(letter.Forgotten) > 0
		})
	}()
	answers := map[uint64]*qmeshv1.Receipts{}
	for _, n := range s.open {
		letter := s.pair.Letters[n]
		if answers[letter.Session] == nil {
			answer, err := s.receipts(letter)
			if err != nil {
				return
			}
			answers[letter.Session] = answer
		}
		if !s.hear(letter, answers[letter.Session]) && s.pair.Habit != record.Sessionless && !s.send(n) {
			return
		}
	}
}

// repeatLate asks about some numbered messages that were consumed long ago, and sends them again.
func (s *sender) repeatLate() {
	for ; s.pair.Habit == record.ManySessions && s.audited < len(s.pair.Letters); s.audited++ {
		letter := s.pair.Letters[s.audited]
		if letter.Final == 0 || s.now() < letter.FinalAt+lateRepeat {
			return
		}
		if letter.Final != client.MessageConsumed || s.dice.IntN(4) > 0 {
			continue
		}
		answer, err := s.receipts(letter)
		if err != nil {
			return
		}
		s.hear(letter, answer)
		s.send(s.audited)
	}
}

// comeAndGo plays a receiver that is away for long spells until the load ends.
func (l *Load) comeAndGo(pair *record.Pair) {
	spells, lapses := l.site.Dice("absences", pair.To), l.site.Dice("lapses", pair.To)
	for cursor := []*qmeshv1.Position(nil); l.listening.Err() == nil; {
		left := l.now()
		if sleep(l.working, spells.Below(longestAbsence)) || l.now() > left+time.Millisecond {
			pair.Absences = append(pair.Absences, record.Interval{From: left, To: l.now()})
		}
		cursor = l.collect(pair, cursor, spells.Below(longestAbsence), lapses)
	}
}

// collect receives for a while, and returns the new cursor. Only its goroutine touches the pair's arrivals.
func (l *Load) collect(pair *record.Pair, cursor []*qmeshv1.Position, stay time.Duration, lapses site.Dice) []*qmeshv1.Position {
	service := plainService(l.hosts[pair.To], plainAgent, qmeshv1connect.NewMailServiceClient)
	for end := l.now() + stay; l.now() < end && sleep(l.listening, retryGap); {
		answer, err := call(l.listening, service.Receive, &qmeshv1.ReceiveRequest{Cursor: cursor, Wait: durationpb.New(longPoll)})
		if err != nil {
			continue
		}
		for _, d := range answer.Deliveries {
			if d.Gap > 0 {
				pair.Arrivals = append(pair.Arrivals, record.Arrival{Letter: -1, Delivery: record.Delivery{At: l.now(), Session: d.Session, Number: d.First + d.Gap - 1, Gap: d.Gap}})
			}
			for i, text := range d.Payloads {
				arrival := record.Arrival{MayRepeat: d.MayRepeat, Delivery: record.Delivery{At: l.now(), Session: d.Session, Number: d.First + uint64(i), Checksum: crc32.ChecksumIEEE(text)}}
				if _, err := fmt.Sscanf(string(text), letterFormat, &arrival.Letter); err != nil || d.From != l.hosts[pair.From].Agents[0].Name {
					arrival.Letter = -1
				}
				pair.Arrivals = append(pair.Arrivals, arrival)
			}
		}
		if !pair.NoCursor {
			cursor = answer.Cursor
		} else if lapses.IntN(unconfirmedOdds) > 0 {
			_, _ = call(l.listening, service.Confirm, &qmeshv1.ConfirmRequest{Cursor: answer.Cursor}) // If it fails, the messages come again.
		}
	}
	return cursor
}
