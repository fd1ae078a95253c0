package controller

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

const day = 24 * time.Hour

func TestNoSummaryReachesPastTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := plannedCluster(t)
		slo := admin.PlanRequest{Queries: []plan.Query{{Name: "slo", Expr: "sum(increase(c[30d]))"}}}
		require.True(t, ask(c, admin.InstallMethod, slo).Fits, "the default covers a 30-day rule")
		time.Sleep(10 * time.Second)
		require.Zero(t, c.catalog().Forgotten)

		c.restart(c.store, Options{RawRetention: 15 * day})
		require.Greater(t, c.catalog().Forgotten, time.Now().Add(-15*day).UnixMilli(), "the running plan's long panes go to raw")
		for _, method := range []wire.Method[admin.PlanRequest, admin.Planned]{admin.CheckMethod, admin.InstallMethod} {
			refused := ask(c, method, slo)
			require.False(t, refused.Fits)
			require.Regexp(t, `reaches back 31d.*keeps 15d`, refused.Reason)
		}

		c.restart(c.store, Options{})
		require.Equal(t, (15 * day).Milliseconds(), c.catalog().Retention, "it is kept until another is given")
	})
}

func TestALongerRetentionBringsNothingBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.restart(c.store, Options{RawRetention: 10 * day})
		c.age(20 * day)
		c.restart(c.store, Options{RawRetention: 40 * day})
		require.InDelta(t, time.Now().Add(-10*day).UnixMilli(), c.catalog().Forgotten, 2000)
	})
}

func TestTheFormatRisesOnlyOnceNoOlderReplicaRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		// This is a head as format 1 has it.
		body, err := cbor.Marshal(struct {
			Catalog  plan.Catalog
			Replicas map[string]string
		}{plan.Catalog{Revision: 1, SourceLabels: plan.DefaultSourceLabels()}, map[string]string{"c0": "c0", "c1": "c1", "c2": "c2"}})
		require.NoError(t, err)
		head := append([]byte{1}, snappy.Encode(nil, body)...)
		former := store.NewMemory("c0")
		_, err = former.Commit(t.Context(), 0, []store.Write{{Key: "head", Value: binary.BigEndian.AppendUint32(head, durable.Checksum(head))}})
		require.NoError(t, err)
		c.restart(former, Options{})
		c.stop("c2")
		clockMethod.Handle(endpoint{c.net, "c2"}, func(context.Context, wire.Empty) (clockReply, error) {
			return clockReply{Clock: time.Now().UnixMilli(), Serving: true}, nil
		})
		time.Sleep(time.Minute)
		require.False(t, c.state().Upgraded())
		require.Zero(t, c.catalog().Retention)

		clockMethod.Handle(endpoint{c.net, "c2"}, func(context.Context, wire.Empty) (clockReply, error) {
			return clockReply{}, wire.Errorf(wire.Unavailable, "shutting down")
		})
		time.Sleep(10 * time.Second)
		require.False(t, c.state().Upgraded(), "one that is slow, or shutting down, still reads the catalog")

		c.restart(former, Options{})
		time.Sleep(10 * time.Second)
		require.True(t, c.state().Upgraded())
		require.EqualValues(t, plan.DefaultRetention, c.catalog().Retention)
	})
}
