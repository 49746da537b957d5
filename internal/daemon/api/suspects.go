package api

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	whatif "github.com/quarantine-mesh/qmesh/internal/daemon/survey"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch/suspect"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// An impact takes up to a fifth of a second. So an answer has usualImpacts unless hosts are named, and the last keptImpacts serve again while the mesh is as it was.
const usualImpacts, maxImpacts, keptImpacts = 3, 8, 64

func (s operatorService) Suspects(ctx context.Context, r *connect.Request[qmeshv1.SuspectsRequest]) (*connect.Response[qmeshv1.SuspectsResponse], error) {
	names := r.Msg.GetHosts()
	if len(names) > maxImpacts {
		return nil, refuse(connect.CodeInvalidArgument, "name at most %d hosts, not %d", maxImpacts, len(names))
	}
	if err := s.look(ctx, (*watch.Watch).HeardAll); err != nil {
		return nil, err
	}
	status, err := s.status(ctx, 1)
	if err != nil {
		return nil, err
	}
	var m *manifest.Manifest
	var boundaries [][]byte
	answer, err := onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.SuspectsResponse, error) {
		m, boundaries = n.Env.Manifest(), n.Rounds.Terms.Boundaries()
		return s.survey(n).suspectList(names)
	})
	if err != nil {
		return nil, err
	}
	condition, doubt := whatif.ConditionOf(status)
	if answer.Unheard = condition.Down; doubt != nil {
		answer.Doubt = doubt.Error()
	}
	for at, view := range answer.GetSuspects()[:min(len(answer.GetSuspects()), max(usualImpacts, len(names)))] {
		if at > 0 && len(names) == 0 && view.GetSuspicion() < qmeshv1.Suspicion_SUSPICION_REPEATED {
			continue
		}
		view.Impact = &qmeshv1.Impact{Unknown: answer.GetDoubt()}
		if host, _ := m.HostByName(view.GetName()); doubt == nil {
			if view.Impact, err = s.impact(ctx, m, boundaries, condition, host); err != nil {
				return nil, err
			}
		}
		view.Impact.Next = nextSteps(view)
	}
	return connect.NewResponse(answer), nil
}

func (s survey) suspectList(names []string) (*qmeshv1.SuspectsResponse, error) {
	env, m := s.node.Env, s.node.Env.Manifest()
	answer := &qmeshv1.SuspectsResponse{Host: m.Hosts[env.Self].Name, Taken: timestamppb.New(env.Wall())}
	if env.ShortOfCPU() {
		answer.Doubt = "this host is short of processor time, and others may be too. Such hosts run no tests, and cannot tell a drop from a delay"
	}
	var hosts []core.HostID
	for _, name := range names {
		host, err := findHost(m, name)
		if err != nil {
			return nil, err
		} else if !m.Active(host) {
			return nil, refuse(connect.CodeNotFound, "host %q has been revoked or retired", name)
		}
		hosts = append(hosts, host)
	}
	for i := 0; len(names) == 0 && i < len(s.suspects.Suspects); i++ {
		hosts = append(hosts, s.suspects.Suspects[i].Host)
	}
	for _, host := range hosts {
		view := s.suspectView(host)
		for i := range view.GetReporters() {
			view.Reports = append(view.Reports, s.reportView(&s.suspects.Of(host).Reports[i]))
		}
		answer.Suspects = append(answer.Suspects, view)
	}
	for _, accuser := range s.suspects.Accusers {
		answer.Accusers = append(answer.Accusers, &qmeshv1.Accuser{Name: m.Hosts[accuser.Host].Name, Accused: uint32(accuser.Accused), Alone: uint32(accuser.Alone)})
	}
	return answer, nil
}

func suspicionOf(level suspect.Level) qmeshv1.Suspicion {
	return qmeshv1.Suspicion_SUSPICION_ENDED + qmeshv1.Suspicion(level)
}

func (s survey) suspectView(host core.HostID) *qmeshv1.SuspectView {
	m := s.node.Env.Manifest()
	view := &qmeshv1.SuspectView{Name: m.Hosts[host].Name, State: s.state(host), Avoided: m.Mesh().Avoids(int(host))}
	if found := s.suspects.Of(host); found != nil {
		view.Suspicion, view.Reporters, view.Alike = suspicionOf(found.Level), uint32(len(found.Reports)), hostNames(m, found.Alike)
		view.First, view.Last = timestamppb.New(found.First), timestamppb.New(found.Last)
	}
	return view
}

func (s survey) reportView(r *suspect.Report) *qmeshv1.SuspectReport {
	m := s.node.Env.Manifest()
	view := &qmeshv1.SuspectReport{
		By: m.Hosts[r.By].Name, Suspicion: suspicionOf(r.LevelAt(s.node.Env.Wall())), First: timestamppb.New(r.First), Last: timestamppb.New(r.Last),
		Saw: r.Words(), Counts: map[string]uint32{}, Alike: hostNames(m, r.Alike),
	}
	for harm, count := range r.Counts {
		if count > 0 {
			view.Counts[suspect.Harm(harm).String()] = uint32(count)
		}
	}
	return view
}

// isSuspect reports whether a suspicion needs attention. One mishap does not, since a stall would explain it.
func (s survey) isSuspect(host core.HostID) bool {
	found := s.suspects.Of(host)
	return found != nil && found.Level >= suspect.Repeated && !s.node.Quarantine.Quarantined(host)
}

func (s survey) suspectNames() (names []string) {
	for _, found := range s.suspects.Suspects {
		if s.isSuspect(found.Host) {
			names = append(names, s.node.Env.Manifest().Hosts[found.Host].Name)
		}
	}
	return names
}

// accuserNames lists the hosts that accuse many, and on whose word alone some suspect needs attention.
func (s survey) accuserNames() (names []string) {
	var alone wire.Bits
	for _, found := range s.suspects.Suspects {
		if !found.Backed && s.isSuspect(found.Host) {
			for _, report := range found.Reports {
				alone.Add(int(report.By))
			}
		}
	}
	for _, accuser := range s.suspects.Accusers {
		if alone.Has(int(accuser.Host)) {
			names = append(names, s.node.Env.Manifest().Hosts[accuser.Host].Name)
		}
	}
	return names
}

// addSuspicion keeps one in view whatever the host's state, so that going down clears nothing.
func (s survey) addSuspicion(view *qmeshv1.HostView, host core.HostID) {
	found := s.suspects.Of(host)
	if found == nil || s.node.Quarantine.Quarantined(host) {
		return
	}
	var by []core.HostID
	for _, report := range found.Reports {
		by = append(by, report.By)
	}
	words := fmt.Sprintf("reported by %s for harm to traffic (%v), last at %s", some(hostNames(s.node.Env.Manifest(), by)), found.Level, found.Last.UTC().Format(time.RFC3339))
	if !found.Backed {
		words += "; only hosts that accuse many name it"
	}
	view.Reason = strings.TrimPrefix(view.GetReason()+"; "+words, "; ")
}

// impacts holds the last that were worked out. Its lock also has callers take turns.
type impacts struct {
	sync.Mutex
	// mesh names the manifest, the handovers and the condition that they are for.
	mesh string
	kept map[core.HostID]whatif.Impact
}

func (s *Server) impact(ctx context.Context, m *manifest.Manifest, boundaries [][]byte, c whatif.Condition, host core.HostID) (*qmeshv1.Impact, error) {
	all := &s.impacts
	all.Lock()
	defer all.Unlock()
	if mesh := fmt.Sprint(m.Number, c, boundaries); mesh != all.mesh || len(all.kept) >= keptImpacts {
		all.mesh, all.kept = mesh, map[core.HostID]whatif.Impact{}
	}
	impact, known := all.kept[host]
	if !known {
		near := func(id manifest.AuthorityID) bool { return scope.Of(m).Ring(scope.Reach{Authority: id}).Has(host) }
		export, err := agentService{s}.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
		if err != nil {
			return nil, err
		}
		if err := c.AddHandovers(export.Msg); err != nil {
			return nil, err
		}
		impact, err = await(ctx, s, func(n *node.Node, done func(whatif.Impact, error)) {
			var found whatif.Impact
			n.Env.Work(core.Lengthy, func() { found = whatif.ImpactOf(m, c, host, near) }, func() { done(found, nil) })
		})
		if err != nil {
			return nil, err
		}
		all.kept[host] = impact
	}
	view := &qmeshv1.Impact{CutOff: impact.CutOff}
	for _, a := range impact.Authorities {
		view.Authorities = append(view.Authorities, &qmeshv1.AuthorityImpact{Name: a.Name, SpareNow: int32(a.Now), SpareIfStopped: int32(a.Stopped), SpareIfRevoked: int32(a.Revoked)})
	}
	return view, nil
}

var plainWord = regexp.MustCompile(`^\w[\w.-]*$`)

// nextSteps names a revocation only where there is a proof.
func nextSteps(view *qmeshv1.SuspectView) (steps []*qmeshv1.NextStep) {
	name := view.GetName()
	if !plainWord.MatchString(name) {
		name = "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
	}
	step := func(why, command string) {
		steps = append(steps, &qmeshv1.NextStep{Why: why, Command: strings.ReplaceAll(command, "HOST", name)})
	}
	switch state := view.GetState(); {
	case state == qmeshv1.HostView_STATE_CONFINED || state == qmeshv1.HostView_STATE_REMOVED:
		step("There is a proof against it. Clean its machine, and revoke its key if the mesh can do without it", "qmesh manifest draft next.draft --revoke HOST")
		return steps
	case view.GetSuspicion() == qmeshv1.Suspicion_SUSPICION_UNSPECIFIED:
		if !view.GetAvoided() {
			step("To drain it before maintenance", "qmesh manifest draft next.draft --avoid HOST")
		}
		return steps
	case state == qmeshv1.HostView_STATE_DOWN || state == qmeshv1.HostView_STATE_CUT_OFF:
		step("There is no proof. Inspect its machine and its links before it runs again", "qmesh hosts HOST")
	default:
		step("There is no proof. Inspect its machine and its links, and check its log", "qmesh audit HOST")
	}
	if !view.GetAvoided() && view.GetSuspicion() >= qmeshv1.Suspicion_SUSPICION_REPEATED {
		step("To route around it meanwhile, and leave it its vote", "qmesh manifest draft next.draft --avoid HOST")
	}
	return steps
}
