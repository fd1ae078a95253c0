package upgrade

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport"
)

// A controller wrote a marker, its pulse, to each ring of the store every second, and kept the time of a recent one.
// Folders that lack it are old copies, or only some of the store's.

const (
	pulseWriter = "@pulse"
	// ringWriter's markers have the ring's number, from 1, above their lowest ringShift bits. A store of one ring has none.
	ringWriter = "@rings"
	ringShift  = 20
	// cortexQuorum of a ring's three replicas have every acknowledged sample between them.
	cortexQuorum = 2
	// retentionSlack is how much Cortex may have deleted since the catalog saw its oldest marker.
	retentionSlack = 48 * time.Hour
)

// ringOf counts from 0, as the catalog does.
func ringOf(stamp series.Sample) int { return max(0, int(int64(stamp.F)>>ringShift)-1) }

// checkWhole returns a flaw for each part of the store that the catalog knows of, and the input lacks.
func checkWhole(ctx context.Context, catalog oldCatalog, input *blockimport.Plan, from Folders) (flaws []flaw, _ error) {
	pulses, err := input.NewestMarkers(ctx, pulseWriter)
	if err != nil {
		return nil, err
	}
	stamps, err := input.NewestMarkers(ctx, ringWriter)
	if err != nil {
		return nil, err
	}
	for _, ring := range slices.Sorted(maps.Keys(catalog.Rings)) {
		acknowledged := catalog.Rings[ring].Pulse
		if acknowledged == 0 {
			continue
		}
		copies := 0
		for folder, pulse := range pulses {
			if pulse.T >= acknowledged && ringOf(stamps[folder]) == ring {
				copies++
			}
		}
		if len(from.Cortex) == 0 && copies == 0 {
			problem := fmt.Sprintf("the earlier store's folder lacks a write of %s, so it is an old copy, or not the cluster's store", timeText(acknowledged))
			flaws = append(flaws, flaw{problem: problem, remedy: "give the right folders, or " + letAgentsMend, lacks: new(allUntilNow())})
		}
		if len(from.Cortex) > 0 && copies < cortexQuorum {
			problem := fmt.Sprintf("only %d of the ingesters' folders of Cortex's ring %d have a write of %s", copies, ring, timeText(acknowledged))
			flaws = append(flaws, flaw{problem: problem, remedy: "give those of all its replicas, or " + letAgentsMend, lacks: new(allUntilNow())})
		}
	}
	if catalog.OldestStamp != 0 && len(input.Blocks) > 0 {
		oldest := input.Blocks[0].Span.From
		if oldest > catalog.OldestStamp+retentionSlack.Milliseconds() {
			problem := fmt.Sprintf("the earlier store went back to %s, and the folders begin at %s", timeText(catalog.OldestStamp), timeText(oldest))
			flaws = append(flaws, flaw{problem: problem, remedy: "give each ring's bucket too", lacks: &pane.Span{From: catalog.OldestStamp, To: oldest}})
		}
	}
	return flaws, nil
}
