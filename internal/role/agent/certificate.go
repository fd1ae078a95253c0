package agent

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// showInterval is well within the minute for which a raw node reports a caller's certificate.
const showInterval = 20 * time.Second

// showEndingCertificate calls the raw store while the agent holds no source and its certificate is near its end.
// Such an agent makes no other calls, and no node knows of it, so status could not name it otherwise.
func (a *Agent) showEndingCertificate(ctx context.Context, credential *certs.Credential) {
	isOwn := func(e certs.Ending) bool { return e.Holder.Role == wire.Agent }
	for credential != nil && await.Sleep(ctx, showInterval) {
		if !slices.ContainsFunc(credential.Endings(), isOwn) || !a.isOpen() || a.holdsAnySource() {
			continue
		}
		calling, cancel := context.WithTimeout(ctx, callTimeout)
		_, _ = a.opts.Store.Confirm(calling, 0, storeapi.ConfirmRequest{}) // The next turn tries again.
		cancel()
	}
}

func (a *Agent) holdsAnySource() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.holdings.Sources) > 0
}
