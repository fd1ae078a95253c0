package upgrade

import (
	"context"
	"fmt"
	"maps"
	"math"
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

// ringCount is how many rings a stamp says that the store has. Its lowest bits count its own and the later ones.
func ringCount(stamp series.Sample) int { return ringOf(stamp) + int(int64(stamp.F)%(1<<ringShift)) }

// ringInput is what the input has of one ring.
type ringInput struct {
	// pulses has the time of the newest in each folder of a server.
	pulses []int64
	// start is that of its oldest block.
	start int64
}

func ringsOf(ctx context.Context, input *blockimport.Plan) (map[int]ringInput, error) {
	pulses, err := input.NewestMarkers(ctx, pulseWriter)
	if err != nil {
		return nil, err
	}
	stamps, err := input.NewestMarkers(ctx, ringWriter)
	if err != nil {
		return nil, err
	}
	rings := map[int]ringInput{}
	for _, block := range input.Blocks { // The oldest is first.
		number := ringOf(stamps[block.Folder()])
		_, known := rings[number]
		if !known {
			rings[number] = ringInput{start: block.Span.From}
		}
	}
	for _, server := range input.Logged {
		number := ringOf(stamps[server.Dir])
		ring := rings[number]
		ring.pulses = append(ring.pulses, pulses[server.Dir].T)
		rings[number] = ring
	}
	for _, stamp := range stamps {
		for number := range ringCount(stamp) {
			_, given := rings[number]
			if !given {
				rings[number] = ringInput{}
			}
		}
	}
	return rings, nil
}

// checkWhole returns a flaw for each part of the store that the catalog or a ring knows of, and the input lacks.
func checkWhole(ctx context.Context, catalog oldCatalog, input *blockimport.Plan, from Folders) (flaws []flaw, _ error) {
	rings, err := ringsOf(ctx, input)
	if err != nil {
		return nil, err
	}
	numbers := slices.AppendSeq(slices.Collect(maps.Keys(rings)), maps.Keys(catalog.Rings))
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		ring, acknowledged := rings[number], catalog.Rings[number].Pulse
		copies := len(slices.DeleteFunc(ring.pulses, func(pulse int64) bool { return pulse < acknowledged }))
		switch {
		case acknowledged == 0 && len(from.Cortex) > 0 && copies < cortexQuorum:
			problem := fmt.Sprintf("only %d of the ingesters' folders of Cortex's ring %d were found", copies, number)
			flaws = append(flaws, flaw{problem: problem, remedy: "give those of all its replicas", lacks: new(allUntilNow())})
		case acknowledged == 0: // The first release wrote no pulses.
		case len(from.Cortex) == 0 && copies == 0:
			problem := fmt.Sprintf("the earlier store's folder lacks a write of %s, so it is an old copy, or not the cluster's store", timeText(acknowledged))
			flaws = append(flaws, flaw{problem: problem, remedy: "give the right folders, or " + letAgentsMend, lacks: new(allUntilNow())})
		case len(from.Cortex) > 0 && copies < cortexQuorum:
			problem := fmt.Sprintf("only %d of the ingesters' folders of Cortex's ring %d have a write of %s", copies, number, timeText(acknowledged))
			flaws = append(flaws, flaw{problem: problem, remedy: "give those of all its replicas, or " + letAgentsMend, lacks: new(allUntilNow())})
		case catalog.OldestStamp != 0 && ring.start > catalog.OldestStamp+retentionSlack.Milliseconds():
			problem := fmt.Sprintf("the earlier store went back to %s, and the folders of ring %d begin at %s", timeText(catalog.OldestStamp), number, timeText(ring.start))
			flaws = append(flaws, flaw{problem: problem, remedy: "give that ring's bucket too", lacks: &pane.Span{From: math.MinInt64, To: ring.start}})
		}
	}
	return flaws, nil
}
