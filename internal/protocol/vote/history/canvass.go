package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

const (
	// A canvass asks askAtOnce hosts at once, and then one in each gap: readGap if a reader waits, or else backgroundGap.
	askAtOnce              = 32
	readGap, backgroundGap = time.Millisecond, 50 * time.Millisecond
	// A request that fails is repeated after firstRetry, and then after twice as long each time.
	firstRetry, lastRetry = 50 * time.Millisecond, 10 * time.Second
	// A request that no reader waits on counts against its path only after so many failures, since its host may still be starting.
	blameAfter = 4
)

func backoff(failures int) time.Duration { return min(firstRetry<<min(failures, 8), lastRetry) }

// canvass puts one request to many hosts, and repeats it until each has answered or it is stopped.
type canvass struct {
	*History
	query query
	// renew, unless nil, gives the query anew for each request, if it tells something that changes.
	renew func() query
	gap   time.Duration
	// onAnswer is given each answer, and returns false if the host must be asked again.
	onAnswer func(host core.HostID, r *wire.Reader) bool
	asked    wire.Bits
	// untried counts those of asked whose first request has not ended.
	untried int
	// lenient is set once silence no longer holds anything up.
	lenient, stopped bool
	// atLeisure is set for a survey that all voters are likely to make at once, and that no reader waits for.
	atLeisure bool
}

// add asks those of the hosts that have not been asked yet.
func (c *canvass) add(hosts []core.HostID) {
	place := 0
	for _, i := range c.env.Rand.Perm(len(hosts)) {
		if host := hosts[i]; !c.asked.Has(int(host)) {
			c.asked.Add(int(host))
			c.untried++
			if !c.takesTurns() && !c.atLeisure {
				place++
			}
			c.env.After(time.Duration(max(0, place-askAtOnce))*c.gap, func() { c.try(host, 0) })
		}
	}
}

// takesTurns reports whether the request is one of catching up, which a peer answers at once.
func (c *canvass) takesTurns() bool { return c.query.kind == kindGreeting || c.query.kind == kindIDs }

// crawls reports whether a survey of a few hosts takes turns too. On thin links, all hosts' surveys at once would only wait until each was given up.
func (c *canvass) crawls() bool {
	return c.query.kind == kindSurvey && c.turns.narrowed() && c.asked.Count() <= askAtOnce
}

func (c *canvass) try(host core.HostID, failures int) {
	request := errand{wanted: func() bool { return !c.stopped }, run: func(ended func()) { c.put(host, failures, ended) }}
	switch {
	case c.stopped:
	case c.atLeisure:
		c.turns.keepCrowded()
		c.inTurn(leisurely, host, request)
	case c.takesTurns() || c.crawls():
		c.inTurn(pressing, host, request)
	default:
		c.put(host, failures, func() {})
	}
}

func (c *canvass) put(host core.HostID, failures int, ended func()) {
	if c.renew != nil {
		c.query = c.renew()
	}
	if c.atLeisure {
		c.turns.keepCrowded()
	}
	blame := c.gap == readGap || (failures >= blameAfter && !c.lenient)
	began := c.env.Now()
	c.ask(asking{query: c.query, to: host, wanted: func() bool { return !c.stopped }, blame: blame, forReader: c.gap == readGap, brief: c.takesTurns() || c.query.kind == kindSurvey, late: c.late(host), done: func(r *wire.Reader) {
		if ended(); failures == 0 {
			c.untried--
		}
		settled := c.stopped || (r != nil && c.onAnswer(host, r))
		wait, failed := backoff(failures), failures+1
		// A host that has answered before has started, so a request that got lost on the way needs another path, and no pause.
		if r == nil && c.env.Now()-began >= answerWait && c.peer(host).answered && c.holdsUpStart(failures) {
			wait, failed = firstRetry, max(failed, blameAfter)
		}
		if !settled {
			c.env.After(wait, func() { c.try(host, failed) })
		}
	}})
}

// holdsUpStart reports whether this host is catching up until the canvass ends. The first
// greetings do not count: when all hosts start together they fill thin links, and haste would add to that.
func (c *canvass) holdsUpStart(failures int) bool {
	return !c.lenient && (c.query.kind == kindIDs || (c.query.kind == kindGreeting && failures >= blameAfter))
}

// hedge asks the silent once more, by other paths. A dead relay takes many requests, and each would cost a reader answerWait.
// A host does so once in that time, since all its reads share the new paths, and many reads may themselves be what fills a link.
func (c *canvass) hedge(heard wire.Bits) {
	if c.stopped || c.atLeisure || c.turns.patience() > answerWait || !c.exchange.hedges.Take(c.env.Now(), answerWait, 1) {
		return
	}
	for silent := range c.asked.All() {
		if host := core.HostID(silent); !heard.Has(silent) && c.heeds(host) {
			c.env.Routes.Lost(c.env.Routes.Path(host))
			c.ask(asking{query: c.query, to: host, wanted: func() bool { return !c.stopped }, blame: true, forReader: true, done: c.extra(host), late: c.late(host)})
		}
	}
}

// late is extra for a reader's question. The others count each host's answer once.
func (c *canvass) late(host core.HostID) func(*wire.Reader) {
	if c.query.kind != kindSurvey && c.query.kind != kindChallenge {
		return nil
	}
	return c.extra(host)
}

// extra returns what takes a host's answer beside that to its request in turn.
func (c *canvass) extra(host core.HostID) func(*wire.Reader) {
	return func(r *wire.Reader) {
		if r != nil && !c.stopped {
			c.onAnswer(host, r)
		}
	}
}

func (c *canvass) stop() {
	if c != nil {
		c.stopped = true
	}
}

// membersWhere returns the members of an electorate whose hosts pass a test.
func membersWhere(a tally.Agreement, test func(core.HostID) bool) (members wire.Bits) {
	for at, member := range a.Members {
		if test(member.Host) {
			members.Add(at)
		}
	}
	return members
}

// vouchedFor returns the highest number that some honest member must have reached, given each member's word.
func vouchedFor(a tally.Agreement, word func(core.HostID) uint64) uint64 {
	hosts := a.HostIDs()
	slices.SortStableFunc(hosts, func(x, y core.HostID) int { return cmp.Compare(word(y), word(x)) })
	var members wire.Bits
	for i, host := range hosts {
		at, _ := a.Member(host)
		members.Add(at)
		if 3*(i+1) >= len(hosts) && a.IncludesHonest(members) {
			return word(host)
		}
	}
	return 0
}

// othersSuffice reports whether members are this host's referees, or a quorum if it has no vote.
func (h *History) othersSuffice(a tally.Agreement, members wire.Bits) bool {
	self, votes := a.Member(h.env.Self)
	if !votes {
		return a.IsQuorum(members)
	}
	return agreement.Referees(a, members, h.env.Culprits(a), self)
}
