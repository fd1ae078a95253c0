package store

import (
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// localLogWait is how long a user's read waits for this node's own log, before it asks who the owner is.
const localLogWait = 2 * time.Second

func viewOf(snapshot *samplelog.Snapshot, named []plan.Source) storeapi.View {
	end := snapshot.Head()
	view := storeapi.View{Position: end.Position, ForgottenBefore: end.ForgottenBefore, Gaps: end.Gaps, Newest: map[plan.Source]objectlog.Position{}}
	for _, source := range named {
		row, known := snapshot.Source(source)
		if known {
			view.Newest[source] = row.Newest
		}
	}
	return view
}

// localView is the Local of the node's own client.
func (n *Node) localView(ctx context.Context, log int, scope storeapi.Scope) (storeapi.LocalView, bool) {
	k, err := n.currentManager()
	if err != nil {
		return storeapi.LocalView{}, false
	}
	owned := k.ownershipOf(log).serving()
	if owned == nil {
		return storeapi.LocalView{}, false
	}
	ctx, cancel := n.client.WithTimeout(ctx, localLogWait)
	defer cancel()
	snapshot, err := scopedSnapshot(ctx, owned.samples, scope)
	if err != nil {
		return storeapi.LocalView{}, false
	}
	return storeapi.LocalView{Queryable: snapshot, View: viewOf(snapshot, scope.Sources)}, true
}

// scopedSnapshot returns what a read may see. It has the gap for any shown position that the log lacks.
func scopedSnapshot(ctx context.Context, log *samplelog.Log, scope storeapi.Scope) (*samplelog.Snapshot, error) {
	_, err := log.Objects().Check(ctx, scope.Shown...)
	if err != nil {
		return nil, err
	}
	return visibleSnapshot(ctx, log, scope.AtLeast, scope.Sources)
}

// readableSnapshot is scopedSnapshot for a caller that reads from some time on.
func readableSnapshot(ctx context.Context, log *samplelog.Log, scope storeapi.Scope, from int64) (*samplelog.Snapshot, storeapi.View, error) {
	snapshot, err := scopedSnapshot(ctx, log, scope)
	if err != nil {
		return nil, storeapi.View{}, err
	}
	snapshot, withheld, err := withhold(ctx, snapshot, scope, from)
	if err != nil {
		return nil, storeapi.View{}, err
	}
	view := viewOf(snapshot, scope.Sources)
	view.Withheld = withheld
	return snapshot, view, nil
}

func (n *Node) serveRead(w http.ResponseWriter, r *http.Request) error {
	return n.answer(storeapi.ReadMethod, func() error { return n.read(w, r) })
}

func (n *Node) read(w http.ResponseWriter, r *http.Request) error {
	ctx := r.Context()
	memory.HoldOf(ctx).Lower()
	preface, err := storeapi.ReadPreface(r.Body)
	if err != nil {
		return err
	}
	envelope, err := decodeRequest[storeapi.Scope](ctx, preface)
	if err != nil {
		return err
	}
	scope := envelope.Request
	request, err := remoteread.Decode(w, r)
	if err != nil {
		return invalidUnlessShort(err)
	}
	request.Limit = max(scope.Limit, 0)
	log, err := n.sampleLog(ctx, envelope.Store, envelope.Log)
	if err != nil {
		return err
	}
	if envelope.Replaces && mayDeclareLoss(ctx) {
		err := log.Objects().NoteReplacement(ctx)
		if err != nil {
			return err
		}
	}
	from, _ := request.Hull()
	snapshot, reflected, err := readableSnapshot(ctx, log, scope, from)
	if err != nil {
		return err
	}
	err = checkReplicasFormat(ctx, snapshot, scope, request)
	if err != nil {
		return err
	}
	view, err := storeapi.Preface(reflected)
	if err != nil {
		return err
	}
	if scope.MayWithhold { // Only an agent's fetch says so.
		leave, err := n.admission.fetches.enter(ctx)
		if err != nil {
			return err
		}
		defer leave()
	}
	defer n.admission.noteRead(ctx, scope)()
	room, err := n.admission.queries.MakeRoom(ctx)
	if err != nil {
		return err
	}
	defer room.Leave()
	return n.admission.server.Answer(ctx, &prefaced{w, view}, request, snapshot)
}

func invalidUnlessShort(err error) error {
	if errors.Is(err, memory.ErrShort) {
		return err
	}
	return wire.Errorf(wire.Invalid, "%v", err)
}

// prefaced holds a preface back until the response begins, so that an early failure can still be told in words.
type prefaced struct {
	http.ResponseWriter
	preface []byte
}

func (p *prefaced) Write(data []byte) (int, error) {
	if p.preface != nil {
		_, err := p.ResponseWriter.Write(p.preface)
		if err != nil {
			return 0, err
		}
		p.preface = nil
	}
	return p.ResponseWriter.Write(data)
}

func (n *Node) lookUp(ctx context.Context, log *samplelog.Log, request storeapi.LookUpRequest) (reply storeapi.LookUpReply, _ error) {
	memory.HoldOf(ctx).Lower()
	request.Limit = max(request.Limit, 0)
	matchers, err := compileMatchers(ctx, request.Matchers)
	if err != nil {
		return reply, invalidUnlessShort(err)
	}
	snapshot, view, err := readableSnapshot(ctx, log, request.Scope, math.MinInt64) // A block's labels have no times.
	if err != nil {
		return reply, err
	}
	turn, err := n.admission.reads.Enter(ctx, schedule.Work{})
	if err != nil {
		return reply, err
	}
	defer turn.Leave()
	querier, err := snapshot.Querier(request.From, request.To)
	if err != nil {
		return reply, err
	}
	defer querier.Close()
	found, err := request.Ask(ctx, querier, matchers)
	if err != nil {
		return reply, err
	}
	bytes := 0
	for _, s := range found {
		bytes += len(s) + 4
	}
	view.Newest = nil
	return storeapi.LookUpReply{View: view, Strings: found}, chargeReply(ctx, bytes)
}

func compileMatchers(ctx context.Context, sent []storeapi.Matcher) (matchers []*labels.Matcher, _ error) {
	var patterns dialect.Patterns
	charged := memory.Charge{Hold: memory.HoldOf(ctx)} // until the call ends
	for _, m := range sent {
		// The two enumerations have the same values.
		matcher, err := remoteread.Compile(&prompb.LabelMatcher{Type: prompb.LabelMatcher_Type(m.Type), Name: string(m.Name), Value: string(m.Value)}, &patterns, &charged)
		if err != nil {
			return nil, err
		}
		matchers = append(matchers, matcher)
	}
	return matchers, nil
}

func describeMetrics(ctx context.Context, log *samplelog.Log, metric string) (map[string][]header.Description, error) {
	memory.HoldOf(ctx).Lower()
	snapshot, err := log.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	families := snapshot.Metadata(metric)
	bytes := 0
	for name, variants := range families {
		for _, m := range variants {
			bytes += len(name) + len(m.Help) + len(m.Unit) + 64
		}
	}
	return families, chargeReply(ctx, bytes)
}
