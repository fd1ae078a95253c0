package raw

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/metadata"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// maxVariants is how many different descriptions of one family are kept. The oldest gives way.
const maxVariants = 8

// families is the metadata of metrics. It is saved within a second or so, not before the
// acknowledgement, since senders repeat it.
type families struct {
	path string

	mu sync.RWMutex
	// byName has each family's descriptions in the order that they were last sent. Its slices are never changed in place.
	byName  map[string][]metadata.Metadata
	bytes   int
	changed bool
}

func openFamilies(path string, log *slog.Logger) *families {
	f := &families{path: path}
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &f.byName)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("Starting without metric metadata, which senders will supply again", "file", path, "err", err)
	}
	if err != nil || f.byName == nil {
		f.byName = map[string][]metadata.Metadata{}
	}
	for name, variants := range f.byName {
		f.bytes += sizeOf(name, variants...)
	}
	return f
}

func sizeOf(name string, variants ...metadata.Metadata) (size int) {
	for _, m := range variants {
		size += 128 + len(name) + len(m.Help) + len(m.Unit)
	}
	return size
}

// add takes the metadata of series. Past a limit on all bytes, new families go without.
func (f *families) add(series []rawclient.Series, limit int64) {
	for _, s := range series {
		if s.Metadata.IsEmpty() {
			continue
		}
		name := s.Family()
		f.mu.RLock()
		variants := f.byName[name]
		f.mu.RUnlock()
		if len(variants) == 0 || variants[len(variants)-1] != s.Metadata {
			f.addVariant(strings.Clone(name), s.Metadata, limit)
		}
	}
}

func (f *families) addVariant(name string, m metadata.Metadata, limit int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.byName[name]
	others := slices.DeleteFunc(slices.Clone(old), func(other metadata.Metadata) bool { return other == m })
	variants := append(others[max(len(others)-maxVariants+1, 0):], m)
	if bytes := f.bytes - sizeOf(name, old...) + sizeOf(name, variants...); int64(bytes) <= limit || bytes <= f.bytes {
		// A new order alone is not worth a save: two senders that disagree change it with every write.
		f.byName[name], f.bytes, f.changed = variants, bytes, f.changed || len(others) == len(old)
	}
}

// get lists the description that was sent last first, since Grafana reads only that one.
func (f *families) get(ctx context.Context, metric string) (map[string][]metadata.Metadata, error) {
	if metric == "" {
		f.mu.RLock()
		bytes := f.bytes
		f.mu.RUnlock()
		// That covers the copy, the sorted names and the answer.
		if err := memory.HoldOf(ctx).Add(2 * int64(bytes)); err != nil {
			return nil, err
		}
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	found := map[string][]metadata.Metadata{}
	if metric == "" {
		found = maps.Clone(f.byName)
	} else if variants, ok := f.byName[metric]; ok {
		found[metric] = variants
	}
	for name, variants := range found {
		if len(variants) > 1 {
			found[name] = slices.Clone(variants)
			slices.Reverse(found[name])
		}
	}
	return found, nil
}

// save must not be called by two goroutines at once.
func (f *families) save() error {
	f.mu.Lock()
	var snapshot map[string][]metadata.Metadata
	if f.changed {
		snapshot, f.changed = maps.Clone(f.byName), false
	}
	f.mu.Unlock()
	if snapshot == nil {
		return nil
	}
	data, err := json.Marshal(snapshot)
	if err == nil {
		err = durable.Replace(f.path, data, 0o644)
	}
	if err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.changed = true
	}
	return err
}
