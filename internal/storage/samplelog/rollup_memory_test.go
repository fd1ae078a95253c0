package samplelog

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// sendBacklog writes about 100 kB of one source's samples, in a new series.
func (w *world) sendBacklog(number int) series.Series {
	one := floats(fmt.Sprintf(`temperature{host="h", sensor="%d"}`, number), 0, every(1, now()-10_000, now())...)
	for i := range one.Samples {
		one.Samples[i].F = math.Sin(float64(i))
	}
	w.put("a", one)
	return one
}

func TestABacklogIsRolledUpInPartsThatSuitTheNode(t *testing.T) {
	config := manual
	config.Resources = NewResources(ResourceConfig{Bytes: 10 << 20})
	inWorld(t, config, func(w *world) {
		for number := range 25 {
			w.sendBacklog(number)
			time.Sleep(2 * time.Second)
			require.Less(w.t, w.current().sources.get("host=h").unsavedBytes(), int64(2<<20))
		}
	})
}

func TestARollUpNeedsNoMemoryForACopyOfItsSamples(t *testing.T) {
	longtest.Skip(t)
	config := manual
	config.Resources = NewResources(ResourceConfig{Account: memory.New(2 << 20)})
	inWorld(t, config, func(w *world) {
		var sent []series.Series
		for range 2 {
			for range 40 {
				sent = append(sent, w.sendBacklog(len(sent)))
			}
			w.must(w.RollUp, w.mergeDueSegments)
			w.requireStored(sent...)
		}
		w.config = manual
		w.restart()
		w.inEveryForm(func() { w.requireStored(sent...) })
	})
}
