package whole

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

type oneRing struct{ Store }

func (oneRing) Rings() int                      { return 1 }
func (oneRing) CheckWhole(rawclient.WholeCheck) {}

func (oneRing) Machines(context.Context, int, bool) []rawclient.Machine { return nil }
func (oneRing) Verdict(context.Context, int, plan.Position) (rawclient.Verdict, error) {
	return rawclient.Verdict{}, nil
}

func TestWhatAReaderTrustsWithoutAController(t *testing.T) {
	cleared := rawclient.Verdict{Given: true, Clear: true, Started: 100, Position: plan.Position(time.Now().UnixMilli())}
	same, young, silent := rawclient.Machine{Address: "a", Started: 100}, rawclient.Machine{Address: "b", Started: 200}, rawclient.Machine{Address: "c", Silent: true}
	type machines = []rawclient.Machine
	for name, c := range map[string]struct {
		verdict  rawclient.Verdict
		machines machines
		trusted  bool
	}{
		"the embedded store that was checked":  {cleared, machines{{Started: 100}}, true},
		"another start of it":                  {cleared, machines{{Started: 99}}, false},
		"an open loss":                         {rawclient.Verdict{Given: true}, machines{{Started: 100}}, false},
		"a controller of an earlier release":   {rawclient.Verdict{}, machines{{Started: 200}}, true},
		"one replica has restarted":            {cleared, machines{same, same, young}, true},
		"one is down":                          {cleared, machines{same, same, silent}, true},
		"one has restarted, and one is down":   {cleared, machines{same, young, silent}, false},
		"two have restarted":                   {cleared, machines{same, young, young}, false},
		"two of five may pass for a ring":      {cleared, machines{same, same, silent, silent, silent}, false},
		"a balancer shows another old process": {cleared, machines{{Address: "a", Started: 200, Uptime: time.Hour}}, true},
	} {
		require.Equal(t, c.trusted, doubt(c.verdict, c.machines) == "", name)
	}
}

func TestAReadThatBeganBeforeALossWasMendedIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open := []plan.Loss{{State: plan.Open}}
		g := NewGuard(oneRing{}, func() []plan.Loss { return nil }, func(context.Context, controlapi.CheckedRequest) (controlapi.CheckedReply, error) {
			return controlapi.CheckedReply{Open: open}, nil
		})
		require.True(t, g.consult(t.Context(), controlapi.CheckedRequest{}))
		slow := rawclient.Read{Began: time.Now()}
		require.ErrorContains(t, g.check(t.Context(), slow), "agents are sending them again")

		time.Sleep(time.Second)
		open = nil
		require.True(t, g.consult(t.Context(), controlapi.CheckedRequest{}))
		require.ErrorContains(t, g.check(t.Context(), slow), "when this read began")
		require.NoError(t, g.check(t.Context(), rawclient.Read{Began: time.Now()}))
	})
}

func (oneRing) Warned(context.Context, plan.Position) ([]pane.Span, error) { return nil, nil }
