package ruler

import (
	"cmp"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
)

// TakenUntil relabels the alert as the notifier does, since a receipt is of what was sent.
func (c *courier) TakenUntil(alert labels.Labels, starts time.Time) (until time.Time) {
	sent := labels.NewBuilder(alert)
	c.config.GlobalConfig.ExternalLabels.Range(func(external labels.Label) {
		if alert.Get(external.Name) == "" {
			sent.Set(external.Name, external.Value)
		}
	})
	if !relabel.ProcessBuilder(sent, c.config.AlertingConfig.AlertRelabelConfigs...) {
		return time.Time{}
	}
	common := sent.Labels()
	for place, set := range c.config.AlertingConfig.AlertmanagerConfigs {
		sent.Reset(common)
		if !relabel.ProcessBuilder(sent, set.AlertRelabelConfigs...) {
			continue
		}
		key := sent.Labels().Hash()
		for _, address := range c.sets[place].Alertmanagers() {
			if ends := c.at(address.String()).takenUntil(key, starts); !ends.IsZero() {
				until = earlier(cmp.Or(until, ends), ends)
			}
		}
	}
	return until
}

func (l *ledger) takenUntil(key uint64, starts time.Time) time.Time {
	l.noting.Lock()
	defer l.noting.Unlock()
	last := l.receipts[key]
	if last.starts != starts.UnixMilli() {
		return time.Time{}
	}
	return timeOf(last.ends)
}
