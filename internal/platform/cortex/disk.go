package cortex

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/record"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/headlog"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// historyFile is beside the tenants' folders, so that it is lost with them. docs/formats/cortex-start.md describes it.
	historyFile    = "terrace-start.json"
	historyVersion = 1
	zoneVariable   = "TERRACE_ZONE="
	// loggedWithin is how long after the time of its newest sample Cortex may have written a log. The leader sends one every second.
	loggedWithin = 3 * time.Second
)

// history is what one start leaves for the next.
type history struct {
	Version int            `json:"version"`
	Origin  durable.Origin `json:"origin"`
	// From and To are the last span in which the replica may have lost writes, in Unix milliseconds. To is the start that found it.
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// disk is what a start finds.
type disk struct {
	history
	// intact means that only the process has ended since the last start. Cortex hands each write to the kernel before it
	// acknowledges that, so nothing is lost.
	intact bool
	empty  bool
	// logged is the time up to which the logs are whole, or 0.
	logged int64
}

// inspect takes whatever it cannot read for a loss. Mending the logs reports the cause.
func (s settings) inspect() (d disk) {
	dir := s.Storage.TSDB.Dir
	blocks, _ := filepath.Glob(filepath.Join(dir, "*", "*", "meta.json"))
	logged, whole := lastLogged(dir)
	_ = os.MkdirAll(dir, 0o750)
	origin, _ := durable.OriginOf(dir)
	if data, err := os.ReadFile(filepath.Join(dir, historyFile)); err == nil && json.Unmarshal(data, &d.history) == nil {
		untouched := whole && logged != 0 && lastChanged(dir).Before(time.UnixMilli(logged).Add(loggedWithin))
		d.intact = d.Version == historyVersion && origin.Boot != "" && origin == d.Origin && untouched
	}
	if d.empty, d.logged = len(blocks) == 0, logged; !d.intact {
		d.history = history{Version: historyVersion, Origin: origin}
		d.lose()
	}
	return d
}

// reaches takes in what mending has found of the logs.
func (d *disk) reaches(whole extent) {
	if whole.pulse != 0 || whole.gap {
		d.logged = max(whole.pulse, time.Second.Milliseconds()) // 0 would say nothing.
	}
	if d.intact = d.intact && !whole.gap; !d.intact {
		d.lose()
	}
}

func (d *disk) lose() {
	d.To = time.Now().UnixMilli()
	d.From = min(d.logged, d.To)
}

func (h history) save(dir string) error {
	data, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return durable.Replace(filepath.Join(dir, historyFile), data, 0o600)
}

// variable has the shipped file name the span as the replica's zone. Any replica shows those of all, so it gets past a load balancer.
func (h history) variable() string {
	return zoneVariable + rawclient.LostZone(pane.Span{From: h.From, To: h.To})
}

// lastLogged tells a disk that was restored from one that has only restarted. whole says that the segments which it read have no flaw.
func lastLogged(dir string) (newest int64, whole bool) {
	logs, _ := filepath.Glob(filepath.Join(dir, "*", "wal"))
	decoder := record.NewDecoder(labels.NewSymbolTable(), quiet)
	var samples []record.RefSample
	whole = true
	for _, log := range logs {
		segments, _ := headlog.InOrder(log)
		for found := false; !found && len(segments) > 0; segments = segments[:len(segments)-1] {
			flaw, err := headlog.Read(segments[len(segments)-1], func(rec []byte, _ bool) error {
				if decoder.Type(rec) == record.Samples {
					samples, _ = decoder.Samples(rec, samples[:0])
					for _, sample := range samples {
						newest, found = max(newest, sample.T), true
					}
				}
				return nil
			})
			whole = whole && err == nil && flaw == headlog.Whole
		}
	}
	return newest, whole
}

// lastChanged shows logs that were cut or removed while the replica was down, as by a repair of the file system.
func lastChanged(dir string) (last time.Time) {
	files := os.DirFS(dir)
	for _, pattern := range []string{"*/w[ab]l/*", "*/w[ab]l"} {
		paths, _ := fs.Glob(files, pattern)
		for _, path := range paths {
			if info, err := fs.Stat(files, path); err == nil && info.ModTime().After(last) {
				last = info.ModTime()
			}
		}
	}
	return last
}
