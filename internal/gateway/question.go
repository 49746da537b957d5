package gateway

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

const defaultValidFor = 30 * time.Second

// question is a kind of motion that the gateway votes on, proposes and obeys.
type question struct {
	name    string
	options []string
	ordered bool
	// lowerBound is set if a tally that certifies only "at least so much" is an order for that much.
	lowerBound bool
	// reserve is set if any order closes its breakers with no permit, and byHand if an operator's does.
	reserve, byHand bool
	// local is set if its reading concerns only its own outputs, as a transformer's oil does, and gridWide if it concerns all.
	// With neither, it holds back every restore and vouches for none.
	local, gridWide bool
	// namesBreaker is set for the question that closes one breaker, which is in no file.
	namesBreaker bool
	validFor     time.Duration
	// point is nil if the gateway only obeys.
	point *point
	rows  []row
	// otherwise is the option that asks for nothing.
	otherwise string
	propose   *proposeConfig
	// depths holds the options that its proposals are for, each with how far the condition must go to ask for it.
	depths map[string]int
	// subject is the question whose orders this one's supersede and are superseded by: itself, or the one that it restores.
	subject string
	// restores is nil unless that is another question. restoredBy holds those that restore this one.
	restores   *question
	restoredBy []*question
	switches   []*switching

	// The gateway's lock guards the rest. held is when the condition of propose was last seen to hold, and
	// unbroken since when it has been seen so often that no event can have ended. holdsSince is zero unless it holds now.
	held, unbroken, holdsSince time.Time
	meter                      switchgear.Meter
	// meterSince is holdsSince for a question that need not propose.
	meterSince time.Time
}

func (q *question) restoring() bool { return q.subject != q.name }

type row struct {
	condition
	option string
}

func (g *Gateway) addQuestion(name string, c questionConfig) (err error) {
	q := &question{name: name, options: c.Options, ordered: c.Amounts != nil, validFor: c.ValidFor.Or(defaultValidFor), propose: c.Propose, reserve: c.Reserve, byHand: c.ByHand, subject: cmp.Or(c.Restores, name)}
	q.lowerBound, q.local, q.gridWide = !q.restoring(), valueOf(c.Local) == true, valueOf(c.Local) == false
	if c.LowerBound != nil {
		q.lowerBound = *c.LowerBound
	}
	switch {
	case c.LowerBound != nil && q.lowerBound && (!q.ordered || q.restoring()):
		return errors.New("lower_bound: it is for amounts, and not for a question that restores")
	case q.reserve && q.restoring():
		return errors.New("reserve: it is not for a question that restores")
	case q.validFor < time.Millisecond || q.validFor.Milliseconds() > math.MaxUint32:
		return errors.New("valid_for: it must lie between 1ms and 1193h")
	case c.Restores == name && name != "":
		return errors.New("restores: name another question, whose orders this one undoes")
	case q.ordered == (c.Options != nil):
		return errors.New("options: give either options or amounts")
	case q.ordered && len(c.Amounts) != 3:
		return errors.New("amounts: give from, to and step, such as [0, 100, 5]")
	case q.ordered:
		q.options, err = client.Steps(c.Amounts[0], c.Amounts[1], c.Amounts[2])
		if err != nil {
			return under("amounts: ", err)
		}
	}
	motion := tally.Question{ID: q.newID(math.MaxUint64, time.Now()), Options: q.options, Ordered: q.ordered, Payload: []byte(name), ValidFor: q.validFor}
	if err := motion.Validate(); err != nil {
		return under("options: with this name they make no motion: ", err)
	}
	pace := cmp.Or(q.propose, new(proposeConfig))
	q.meter = switchgear.Meter{ClearFor: pace.ClearFor.Or(defaultClearFor), Hides: max(pace.For.Or(defaultFor), 2*lookEvery)}
	g.questions[name] = q
	err = g.addVotes(q, c)
	if err == nil && q.propose != nil {
		err = under("propose.", q.findPurposes())
	}
	return err
}

func (g *Gateway) checkRestores(_ string, q *question) error {
	restored, err := lookUp("restores", q.subject, g.questions)
	if err == nil && q.restoring() && restored.restoring() {
		return fmt.Errorf("restores: %q is itself a question that restores", q.subject)
	}
	if err == nil && q.restoring() {
		q.restores, restored.restoredBy = restored, append(restored.restoredBy, q)
	}
	return err
}

func (g *Gateway) addVotes(q *question, c questionConfig) (err error) {
	if c.Otherwise == nil && q.ordered {
		c.Otherwise = q.options[0]
	}
	q.otherwise, err = q.option("otherwise", c.Otherwise)
	if err != nil {
		return err
	}
	if c.Point == "" && c.Vote == nil && c.Propose == nil {
		return nil
	}
	q.point, err = lookUp("point", c.Point, g.points)
	if err != nil {
		return err
	}
	if len(c.Vote) == 0 && !q.ordered {
		return errors.New("vote: give the rows that choose an option")
	}
	for i, v := range c.Vote {
		option, rowErr := q.option("choose", v.Choose)
		if slices.ContainsFunc(q.rows, func(earlier row) bool { return earlier.covers(v.condition) }) {
			rowErr = errors.New("choose: an earlier row holds wherever this one does, so put this one first")
		}
		err = errors.Join(err, under(fmt.Sprintf("vote[%d].", i+1), errors.Join(v.check(), rowErr)))
		q.rows = append(q.rows, row{v.condition, option})
	}
	if c.Propose != nil {
		err = errors.Join(err, under("propose.", c.Propose.check()))
	}
	return err
}

// option returns the option that a key names, as a word or a number.
func (q *question) option(key string, value any) (string, error) {
	name := fmt.Sprint(value)
	if number, ok := value.(float64); ok {
		name = strconv.FormatFloat(number, 'f', -1, 64)
	}
	switch {
	case value == nil:
		return "", fmt.Errorf("%s: it is missing", key)
	case !slices.Contains(q.options, name):
		return "", fmt.Errorf("%s: %q is not one of %q", key, name, q.options)
	}
	return name, nil
}

// asks reports whether a motion has the question's options. With others, a proposer could turn honest readings into any answer.
func (q *question) asks(options []string, ordered bool) bool {
	return ordered == q.ordered && slices.Equal(options, q.options)
}

// vote returns what a reading asks for.
func (q *question) vote(value float64) (string, error) {
	if len(q.rows) == 0 {
		// The steps are the file's own, so a reading below them all may vote for the first.
		first, _ := strconv.ParseFloat(q.options[0], 64) // Steps are numbers.
		return client.Nearest(&client.Motion{Id: q.name, Options: q.options, Ordered: true}, max(value, first))
	}
	for _, r := range q.rows {
		if r.holds(value) {
			return r.option, nil
		}
	}
	return q.otherwise, nil
}

// terms sums up what all gateways of an authority must have alike for a question.
func (q *question) terms() string {
	return fmt.Sprintf("%.4x", sha256.Sum256(fmt.Appendf(nil, "%q %t %v", q.options, q.ordered, q.validFor)))
}
