package gateway

import (
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

func shedMotion(g *Gateway, id string) *client.Motion {
	now := time.Now()
	return &client.Motion{
		Authority: "main", Id: id, Body: []byte("shed"), Options: g.questions["shed"].options, Ordered: true,
		Deadline: timestamppb.New(now), Expires: timestamppb.New(now.Add(time.Minute)),
	}
}

func wantVote(t *testing.T, g *Gateway, m *client.Motion, want string) {
	t.Helper()
	option, why := g.choose(m)
	if (why == nil && option != want) || (why != nil && !strings.Contains("abstains: "+why.Error(), want)) || (why != nil && len(want) < 4) {
		t.Errorf("voted %q, %v; want %s", option, why, want)
	}
}

func TestVoteFollowsAFreshReadingAndNothingElse(t *testing.T) {
	synctest.Test(t, voteFollowsAFreshReading)
}

func voteFollowsAFreshReading(t *testing.T) {
	g := example(t)
	wantVote(t, g, shedMotion(g, "x"), "nothing has been read yet")
	for _, c := range []struct {
		raw  float64
		age  time.Duration
		want string
	}{
		{49_500, 0, "0"}, {49_499, 0, "30"}, {49_000, 0, "30"}, {48_999, 0, "60"},
		{0, 0, "not valid"}, {65_535, 0, "not valid"}, {math.NaN(), 0, "not valid"}, {math.Inf(-1), 0, "not valid"},
		{49_000, 3 * time.Second, "stale"},
	} {
		g.points["frequency"].report(field.Sample{Value: c.raw, Taken: time.Now().Add(-c.age)})
		wantVote(t, g, shedMotion(g, "x"), c.want)
	}
	for want, change := range map[string]func(*client.Motion){
		"no point answers":      func(m *client.Motion) { m.Body = []byte("shed more") },
		`of "south"`:            func(m *client.Motion) { m.Authority = "south" },
		"not the question's":    func(m *client.Motion) { m.Options = []string{"0", "100"} },
		"options are not":       func(m *client.Motion) { m.Ordered = false },
		"and valid_for is 1m0s": func(m *client.Motion) { m.Expires.Seconds++ },
	} {
		g.points["frequency"].report(field.Sample{Value: 49_000, Taken: time.Now()})
		m := shedMotion(g, "x")
		change(m)
		wantVote(t, g, m, want)
	}
}

func TestWithoutRowsTheVoteIsTheNearestOfTheFilesSteps(t *testing.T) {
	q := &question{options: []string{"10", "20", "30"}, ordered: true}
	for value, want := range map[float64]string{-5: "10", 5: "10", 21: "20", 99: "30"} {
		if got, err := q.vote(value); got != want {
			t.Errorf("%v votes %q, %v", value, got, err)
		}
	}
}
