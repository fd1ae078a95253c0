package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

const (
	day = 24 * time.Hour
	// indefinitely stands for a retention of Cortex's that no input states. By default Cortex deletes nothing.
	indefinitely = 10 * 365 * day
)

// earlierRetention returns a retention that keeps what the earlier store did, or 0 if nothing speaks against the default.
func (u Upgrade) earlierRetention(catalog oldCatalog, history time.Duration) time.Duration {
	recorded := time.Duration(catalog.Catalog.Retention) * time.Millisecond
	expected := cmp.Or(recorded, plan.DefaultRetention*time.Millisecond)
	// A catalog has the embedded store's true retention, but only the operator's word for Cortex's.
	onCortex := len(u.From.Cortex) > 0
	switch {
	case history <= expected, recorded != 0 && !onCortex:
		return recorded
	case onCortex && history > expected+retentionSlack:
		return max(indefinitely, history)
	}
	return history.Truncate(day) + day
}

// historyOf returns how much time the input's blocks cover, as a log's retention counts it.
func historyOf(input *blockimport.Plan) (history time.Duration) {
	var spans []pane.Span
	for _, block := range input.Blocks {
		spans = append(spans, block.Span)
	}
	for _, span := range pane.Set(spans...) {
		history += time.Duration(span.To-span.From) * time.Millisecond
	}
	return history
}

// carryRetention lengthens the logs' retention to the earlier store's. They have the default if a raw node has started on them.
func (u Upgrade) carryRetention(ctx context.Context, logs []*samplelog.Log, earlier time.Duration) error {
	if earlier == 0 {
		u.Say("The earlier retention is not recorded. The store takes that of its first raw node; change it with terrace store retention.\n")
		return nil
	}
	for _, log := range logs {
		err := log.CarryRetention(ctx, earlier)
		if err != nil {
			return err
		}
	}
	u.Say(fmt.Sprintf("The store keeps samples for %v. Change that with terrace store retention.\n", model.Duration(logs[0].Retention())))
	return nil
}
