package whole

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// LeaderOf asks the controller which run of the embedded store it uses.
func LeaderOf(controller *controlapi.Client) rawclient.Leader {
	return func(ctx context.Context, after time.Time) (int64, plan.Position) {
		asked := time.Now()
		reply, err := controlapi.Ask(ctx, controller, controlapi.Checked, controlapi.CheckedRequest{Ring: new(0), Within: asked.Sub(after) / 2})
		if err != nil || len(reply.Rings) != 1 || reply.Rings[0].Before == nil || asked.Add(-*reply.Rings[0].Before).Before(after) {
			return 0, 0
		}
		return reply.Rings[0].Started, reply.Rings[0].Pulse
	}
}
