package rawclient

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

// maxSettingsBytes bounds a replica's report of its settings.
const maxSettingsBytes = 16 << 20

// cortexSettings are what a replica of Cortex reports at /config, and Overrides what it reports at /runtime_config.
type cortexSettings struct {
	Ingester struct {
		Lifecycler struct{ ID string }
	}
	Limits    cortexLimits
	Overrides map[string]cortexLimits
	Tenants   bool `yaml:"auth_enabled"`
}

type cortexLimits struct {
	// Retention is 0 if nothing is deleted.
	Retention model.Duration `yaml:"compactor_blocks_retention_period"`
	// Lookback, unless 0, cuts reads short with no error, and so acts as a retention.
	Lookback model.Duration `yaml:"max_query_lookback"`
}

// readSettings adds to s what the process behind an address reports at a path. One that is not Cortex adds nothing.
func (r *Remote) readSettings(ctx context.Context, address *url.URL, path string, s *cortexSettings) error {
	resp, err := r.getRoot(ctx, address, path)
	if err != nil {
		if Unavailable(err) {
			return err
		}
		return nil
	}
	defer discard(resp)
	text, err := io.ReadAll(io.LimitReader(resp.Body, maxSettingsBytes))
	_ = yaml.Unmarshal(text, s) // Without overrides, Cortex answers with a sentence.
	return err
}

// foreignRetention returns the shortest retention that a machine of any ring is set to. It passes over those that are down.
func (r *Remote) foreignRetention(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, rollCall)
	defer cancel()
	var (
		mu       sync.Mutex
		shortest time.Duration
		asking   sync.WaitGroup
	)
	for _, ring := range r.stores() {
		for _, m := range ring.machines {
			asking.Go(func() {
				if said := m.retention(ctx); said > 0 {
					mu.Lock()
					defer mu.Unlock()
					shortest = min(cmp.Or(shortest, said), said)
				}
			})
		}
	}
	if asking.Wait(); shortest == 0 {
		return 0, errors.ErrUnsupported
	}
	return shortest.Milliseconds(), nil
}

// retention returns what the process last said of its retention, or 0. It asks again once that is lifeEvery old.
func (m *process) retention(ctx context.Context) time.Duration {
	m.tallying.mu.Lock()
	said, fresh := m.tallying.retention, time.Since(m.tallying.retentionRead) < lifeEvery
	m.tallying.mu.Unlock()
	var s cortexSettings
	if fresh || m.aside.readSettings(ctx, m.url, "/config", &s) != nil || m.aside.readSettings(ctx, m.url, "/runtime_config", &s) != nil {
		return said
	}
	tenant := "fake" // Cortex's name for the only one
	if s.Tenants {
		tenant = m.aside.tenant
	}
	limits, overridden := s.Overrides[tenant]
	if !overridden {
		limits = s.Limits
	}
	m.tallying.mu.Lock()
	defer m.tallying.mu.Unlock()
	reach := min(cmp.Or(limits.Retention, limits.Lookback), cmp.Or(limits.Lookback, limits.Retention))
	m.tallying.retention, m.tallying.retentionRead = time.Duration(reach), time.Now()
	return m.tallying.retention
}
