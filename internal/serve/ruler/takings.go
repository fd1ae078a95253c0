package ruler

import (
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
)

// WasTaken relabels the alert as the notifier does, since a receipt is of what was sent.
func (c *courier) WasTaken(alert labels.Labels, starts time.Time) bool {
	sent := labels.NewBuilder(alert)
	c.config.GlobalConfig.ExternalLabels.Range(func(external labels.Label) {
		if alert.Get(external.Name) == "" {
			sent.Set(external.Name, external.Value)
		}
	})
	if !relabel.ProcessBuilder(sent, c.config.AlertingConfig.AlertRelabelConfigs...) {
		return false
	}
	common := sent.Labels()
	for place, set := range c.config.AlertingConfig.AlertmanagerConfigs {
		sent.Reset(common)
		if !relabel.ProcessBuilder(sent, set.AlertRelabelConfigs...) {
			continue
		}
		key := sent.Labels().Hash()
		hasTaken := func(address *url.URL) bool { return c.at(address.String()).hasReceipt(key, starts) }
		if slices.ContainsFunc(c.sets[place].Alertmanagers(), hasTaken) {
			return true
		}
	}
	return false
}

func (l *ledger) hasReceipt(key uint64, starts time.Time) bool {
	l.noting.Lock()
	defer l.noting.Unlock()
	return l.receipts[key].starts == starts.UnixMilli()
}
