package upgrade

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/snappy"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/upgrade/etcdfiles"
)

// newestFormat is the last that a record of the old catalog had.
const newestFormat = 4

// oldCatalog is what the upgrade needs of the record `head`, and the queries of the newest plan.
type oldCatalog struct {
	Catalog struct {
		SourceLabels plan.SourceLabels `cbor:"source_labels"`
		// Retention is in milliseconds, or 0 if it was unknown.
		Retention   int64           `cbor:"retention"`
		Losses      []oldLoss       `cbor:"losses"`
		Setbacks    map[int]any     `cbor:"setbacks"`
		Generations []oldGeneration `cbor:"generations"`
	}
	LastGeneration uint64
	// Rings has the time of a marker that each ring of the store had acknowledged. The embedded store is ring 0.
	Rings map[int]struct{ Pulse int64 }
	// OldestStamp is the time of the oldest marker that Cortex was last seen to have, or 0.
	OldestStamp int64

	queries []plan.Query
}

type oldGeneration struct {
	Number uint64 `cbor:"number"`
	State  string `cbor:"state"`
}

// oldLoss says that the store may have lost the writes that reached it in some span.
type oldLoss struct {
	Arrived pane.Span `cbor:"arrived"`
	State   string    `cbor:"state"`
	// Unwatched without Copied is the check that followed each start of a cluster, with no sign of a loss.
	Unwatched bool `cbor:"unwatched"`
	Copied    bool `cbor:"copied"`
}

var decoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// readCatalog returns the catalog that the replicas would agree on. It has a flaw if too few of them can be read to tell.
func readCatalog(dirs []string) (oldCatalog, []flaw, error) {
	catalogs := map[*etcdfiles.Replica]oldCatalog{}
	members := map[uint64]bool{}
	unreadable := ""
	for _, dir := range dirs {
		replica, catalog, err := readReplica(dir)
		if errors.Is(err, etcdfiles.ErrRunning) {
			return oldCatalog{}, nil, fmt.Errorf("%s: %w; stop every node of the earlier release first", dir, err)
		}
		if err != nil {
			unreadable += fmt.Sprintf(" (%s: %v)", dir, err)
			continue
		}
		catalogs[replica] = catalog
		members[replica.ID] = true
	}
	const remedy = "give the data folders of the controllers too, or copies of them"
	if len(catalogs) == 0 {
		return oldCatalog{}, []flaw{{problem: "no controller's catalog was found, which has the plan and any warnings" + unreadable, remedy: remedy}}, nil
	}
	newest := slices.MaxFunc(slices.Collect(maps.Keys(catalogs)), etcdfiles.Compare)
	if 2*len(members) <= newest.Members {
		problem := fmt.Sprintf("the catalog of only %d of %d controllers was found, so the plan may be out of date%s", len(members), newest.Members, unreadable)
		return catalogs[newest], []flaw{{problem: problem, remedy: remedy}}, nil
	}
	return catalogs[newest], nil, nil
}

func readReplica(dir string) (*etcdfiles.Replica, oldCatalog, error) {
	replica, err := etcdfiles.Read(dir)
	if err != nil {
		return nil, oldCatalog{}, err
	}
	catalog, err := decodeCatalog(replica.Values)
	return replica, catalog, err
}

func decodeCatalog(values map[string][]byte) (catalog oldCatalog, _ error) {
	if values["head"] == nil { // The cluster never had a leader.
		return catalog, nil
	}
	err := decodeRecord(values["head"], &catalog)
	if err != nil {
		return catalog, fmt.Errorf("the record head: %w", err)
	}
	// A staged generation was admitted, so it is what the user last asked for.
	var newest uint64
	for _, g := range catalog.Catalog.Generations {
		if g.State == "active" || g.State == "staged" {
			newest = max(newest, g.Number)
		}
	}
	if newest == 0 {
		return catalog, nil
	}
	var installed struct{ Queries []plan.Query }
	key := fmt.Sprint("generation/", newest)
	err = decodeRecord(values[key], &installed)
	if err != nil {
		return catalog, fmt.Errorf("the record %s: %w", key, err)
	}
	catalog.queries = installed.Queries
	return catalog, nil
}

func decodeRecord(value []byte, into any) error {
	end := len(value) - crc32.Size
	if end < 1 || durable.Checksum(value[:end]) != binary.BigEndian.Uint32(value[end:]) {
		return errors.New("it is missing or damaged")
	}
	if value[0] > newestFormat {
		return fmt.Errorf("it has the unknown format %d", value[0])
	}
	body, err := snappy.Decode(nil, value[1:end])
	if err != nil {
		return err
	}
	return decoder.Unmarshal(body, into)
}

// letAgentsMend is the remedy for what the earlier release's agents may still have.
const letAgentsMend = "run the earlier release, with all its agents, for a minute and until terrace status lists no raw_loss"

// losses returns a gap for each loss that was for good, and a flaw for each that agents could still mend.
func (c oldCatalog) losses() (lasting []gap, open []flaw) {
	for _, loss := range c.Catalog.Losses {
		problem := fmt.Sprintf("the earlier store may have lost writes that reached it from %s to %s", timeText(loss.Arrived.From), timeText(loss.Arrived.To))
		switch {
		case loss.State == "lasting":
			lasting = append(lasting, gap{detail: problem, samples: samplesOf(loss.Arrived)})
		case loss.State == "covered": // One replica of Cortex lost them, and the others have them.
		case loss.Unwatched && !loss.Copied:
		default:
			open = append(open, flaw{problem: problem, remedy: letAgentsMend, lacks: new(samplesOf(loss.Arrived))})
		}
	}
	if len(c.Catalog.Setbacks) > 0 {
		open = append(open, flaw{problem: "the earlier catalog was restored, and its store was not checked since", remedy: letAgentsMend, lacks: new(allUntilNow())})
	}
	return lasting, open
}

// samplesOf returns the times that samples may have, if they reached an earlier store in a span.
func samplesOf(arrived pane.Span) pane.Span {
	const mostLate, mostEarly = 101 * time.Hour, 10 * time.Minute
	return pane.Span{From: arrived.From - mostLate.Milliseconds(), To: arrived.To + mostEarly.Milliseconds()}
}

func allUntilNow() pane.Span { return pane.Span{From: math.MinInt64, To: time.Now().UnixMilli()} }

func timeText(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
