package ecosystem

import (
	"encoding/json"
	"log/slog"
	"os/exec"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/ruler"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestOneEngineFindsAnothersVoucherInAlertmanager(t *testing.T) {
	long(t)
	alertmanager := cluster.Alertmanager(t)
	start := func() ruler.Notifier {
		notifier, _, stop, err := ruler.Config{Alertmanager: []string{alertmanager}}.StartNotifier(t.Context(), prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		t.Cleanup(stop)
		await(t, "its discovery", func() bool { return len(notifier.Alertmanagers()) == 1 })
		return notifier
	}
	type silence struct{ ID, UpdatedAt string }
	silences := func() (all []silence) {
		require.NoError(t, json.Unmarshal([]byte(fetch(t, alertmanager+"/api/v2/silences")), &all))
		return all
	}
	running, cutOff, stranger := start(), start(), start()

	running.SendErrand(ruler.Errand{Store: "ours", Engine: "a"})
	await(t, "the voucher", func() bool { return len(silences()) == 1 })
	first := silences()[0]
	running.SendErrand(ruler.Errand{Store: "ours", Engine: "a"})
	await(t, "its renewal", func() bool { return silences()[0] != first })
	require.Len(t, silences(), 1)

	await(t, "the other engine to find it", func() bool {
		stranger.SendErrand(ruler.Errand{Store: "theirs", Engine: "b", Absent: []string{"a"}})
		cutOff.SendErrand(ruler.Errand{Store: "ours", Engine: "b", Absent: []string{"a"}})
		return cutOff.Delivery().Vouched
	})
	require.False(t, stranger.Delivery().Vouched)
	require.Empty(t, cluster.Firing(t, alertmanager))
}

func TestAnInstallNamesTheAlertsThatItSlows(t *testing.T) {
	long(t)
	rules := cluster.File(t, "rules.yml", `
groups:
  - name: g
    rules:
      - {alert: Fleet, expr: sum(errors) > 0}
      - {alert: Hasty, expr: sum(errors) > 0, annotations: {terrace_patience: 0s}}
      - {alert: Lasting, expr: sum(errors) > 0, for: 1m}
      - {alert: Host, expr: errors > 0}
`)
	_, err := rig.Command(t.Context(), peer(t, peers.Promtool), "check", "rules", rules)
	require.NoError(t, err)
	c := cluster.Start(t, rig.Config{Args: []string{"--alert-patience", "45s"}})
	said, err := exec.CommandContext(t.Context(), c.Config.Binary, "plan", "install", "--url", c.Query[0], "--evaluate", rules).CombinedOutput()
	require.NoError(t, err, "%s", said)
	require.Contains(t, string(said), "overdue: Fleet, Lasting. Each waits for its patience at most, which is 45s")
}
