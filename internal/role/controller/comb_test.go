package controller

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

// requireBriefWriteFound writes one old sample of an agent's large source straight to a store that keeps no list.
func requireBriefWriteFound(t *testing.T, otherSources int) {
	synctest.Test(t, func(t *testing.T) {
		c := plannedCluster(t)
		held := c.addAgent("a", "host=a")
		var others []plan.Source
		for i := range otherSources {
			others = append(others, plan.Source(fmt.Sprint("host=", i)))
		}
		ask(c, controlapi.Enrol, claiming("b", others...))
		// As many samples a minute as a host of 1,500 series has.
		dense := rawclient.Series{Labels: labels.FromStrings("__name__", "m", "host", "a")}
		for at := time.Now().Add(-11 * time.Minute); time.Until(at) < 6*time.Minute; at = at.Add(10 * time.Millisecond) {
			dense.Samples = append(dense.Samples, rawclient.Sample{T: at.UnixMilli()})
		}
		for _, store := range []rawclient.Store{held, c.raw} {
			_, err := store.Write(t.Context(), []rawclient.Series{dense}, nil)
			require.NoError(t, err)
		}
		old := c.put(c.raw, 20*time.Hour, "host", "a", "via", "store")
		time.Sleep(5 * time.Minute)
		require.True(t, c.directChanges(0).Has(old))
	})
}

func TestABriefDirectWriteToALargeSourceIsFound(t *testing.T) { requireBriefWriteFound(t, 0) }

func TestABriefDirectWriteIsFoundInAFleet(t *testing.T) {
	xfail.OnRequest(t, "on a store such as Cortex, only reading everything finds a brief direct write of old samples to an agent's source")
	requireBriefWriteFound(t, 1000)
}
