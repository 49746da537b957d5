package plan

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// Options are the options of the lab's motions, unless they ask for amounts.
var Options = []string{"yes", "no"}

// MotionBody is the body of every motion that the lab proposes.
const MotionBody = "shed load"

// MotionName returns a motion's id, with a checksum of its text if that is not the lab's own.
// Two motions that differ thus never share a name. A motion without options is one whose text was not given.
func MotionName(id string, body []byte, options []string) string {
	if len(options) == 0 || string(body) == MotionBody && (slices.Equal(options, Options) || slices.Equal(options, choiceNames[firstStep:])) {
		return id
	}
	return fmt.Sprintf("%s with text %08x", id, crc32.ChecksumIEEE(fmt.Appendf(nil, "%q %q", body, options)))
}

// A Choice is an index into Options, a step of an amount, or Silent.
type Choice int8

// The choices.
const (
	Silent Choice = iota - 1
	Yes
	No
)

// Round is one round that the schedule calls for. Each authority's are numbered from 0.
type Round struct{ Authority, Number int }

// Vote is what one agent does in one round.
type Vote struct {
	Choice Choice
	// Think is how long it waits between hearing the motion and voting.
	Think time.Duration
}

// RoundCount returns how many rounds the authority is to open, counting those of the warm-up.
func (p *Plan) RoundCount(authority int) int {
	period := p.Scenario.Voting.Period
	return int((p.Scenario.Duration - p.Opens(Round{authority, 0}) + period - 1) / period)
}

// Opens returns the round's scheduled opening. A period starts at time 0,
// and the warm-up holds as many whole periods as fit in it.
func (p *Plan) Opens(r Round) time.Duration {
	period := p.Scenario.Voting.Period
	return time.Duration(r.Number)*period - p.Scenario.Warmup.Truncate(period) + p.Authorities[r.Authority].Phase
}

// SlotsInFlight returns how many slots after a round's own the first begins that lies past its deadline.
func (p *Plan) SlotsInFlight() int {
	voting := p.Scenario.Voting
	return int((voting.Deadline + voting.Period - 1) / voting.Period)
}

// MotionID returns the id to propose the round under, less its date.
func (r Round) MotionID() string { return "round-" + strconv.Itoa(r.Number) }

// RoundOf returns the round that a motion id stands for. It reports false for an id that the lab
// never proposes, such as one that a rogue authority made up.
func (p *Plan) RoundOf(authority int, motionID string) (Round, bool) {
	motionID, _, _ = strings.Cut(motionID, tally.DateMark)
	number, _ := strconv.Atoi(strings.TrimPrefix(motionID, "round-"))
	r := Round{authority, number}
	return r, number >= 0 && number < p.RoundCount(authority) && r.MotionID() == motionID
}

// Votes returns what each of the authority's Voters does in the round.
// It accepts any round number, so agents can also vote on motions that no schedule called for.
func (p *Plan) Votes(r Round) []Vote {
	voting, authority := p.Scenario.Voting, &p.Authorities[r.Authority]
	random := p.random(forVotes, r.Authority, r.Number)
	votes := make([]Vote, len(authority.Voters))
	countOf := func(share float64) int { return int(math.Round(share * float64(len(votes)))) }

	// The conversion forbids a fused multiply-add, which would round differently on some machines.
	yes := countOf(voting.YesShare[0] + float64(random.Float64()*(voting.YesShare[1]-voting.YesShare[0])))
	order := authority.nearestFirst
	if voting.VotesBy == scenario.VotesAtRandom {
		order = random.Perm(len(votes))
	}
	for rank, voter := range order {
		if rank >= yes {
			votes[voter].Choice = No
		}
		if amounts := voting.Amounts; amounts != nil {
			votes[voter].Choice = firstStep + Choice(amounts[0]+random.IntN(amounts[1]-amounts[0]+1))
		}
		votes[voter].Think = voting.ThinkTime[0] + time.Duration(random.Int64N(int64(voting.ThinkTime[1]-voting.ThinkTime[0])+1))
	}
	for _, voter := range random.Perm(len(votes))[:countOf(voting.SilentShare)] {
		votes[voter] = Vote{Choice: Silent}
	}
	return votes
}
