package store

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestAnAgentWritesOnlyInTheNameOnItsCertificate(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		sent := []series.Series{point("h", now(), 1)}
		victim := header.Writer{ID: "victim", Address: "https://elsewhere"}
		for _, writer := range []header.Writer{victim, {}} {
			_, err := w.agent("agent").Append(t.Context(), storeapi.Write{Writer: writer, Series: sent})
			requireCode(t, wire.Denied, err)
		}
		_, err := w.client(wire.Raw, "victim").Append(t.Context(), storeapi.Write{Writer: victim, Series: sent})
		requireCode(t, wire.Denied, err)
		_, err = w.admin().Append(t.Context(), storeapi.Write{Series: sent, Mending: true})
		requireCode(t, wire.Denied, err)
	})
}

func TestAWriterCannotFileASeriesInAnotherLog(t *testing.T) {
	inWorld(t, 2, oneNode, func(t *testing.T, w *world) {
		layout, err := w.admin().Layout(t.Context())
		require.NoError(t, err)
		transport := wire.HTTPTransport{Client: w.net.Client(wire.Identity{Role: wire.Agent, ID: "agent"})}
		request := storeapi.AppendRequest{Writer: header.Writer{ID: "agent"}, Series: remotewrite.Encode([]series.Series{point(w.hostIn(0), now(), 1)})}
		_, err = storeapi.Append.Call(t.Context(), transport, wire.Peer{URL: "http://a"}, storeapi.Envelope[storeapi.AppendRequest]{Store: layout.Store, Log: 1, Request: request})
		requireCode(t, wire.Invalid, err)
	})
}

func TestRepeatingASourcesSamplesDoesNotMakeAnAgentItsHint(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		sent, own := point("h", now(), 1), w.agent("own")
		own.write(sent)
		for range 10 {
			w.agent("other").write(sent)
		}
		roster, err := w.admin().Sources(t.Context(), 0, storeapi.SourcesRequest{})
		require.NoError(t, err)
		assert.Equal(t, []header.Writer{own.writer}, roster.Sources[0].Hints)
	})
}

func TestAMadeUpPositionMakesNoGap(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		a := w.agent("agent")
		position := a.write(point("h", now(), 1)).Receipts[0].Position
		position.Seq += 100
		a.newest[0] = position
		_, err := a.try(t.Context(), point("h", now(), 2))
		requireCode(t, wire.Invalid, err)
		assert.Empty(t, w.gaps())
	})
}

func TestAWriteOpensOnlyThreeDaysOfWhatOthersHaveWritten(t *testing.T) {
	longtest.Skip(t)
	inWorld(t, 1, twoNodes, func(t *testing.T, w *world) {
		first, second, began := w.agent("first"), w.agent("second"), now()
		count := func(a *agent, host string, from int64) (samples int, _ error) {
			q, err := a.Queryable(storeapi.ReadOptions{Sources: []plan.Source{sourceOf(host)}}).Querier(from, now())
			require.NoError(t, err)
			found, err := read(t.Context(), storage.QueryableFunc(func(_, _ int64) (storage.Querier, error) { return q, nil }), everything)
			return len(found[host]), err
		}
		first.write(point("host", now(), 1))
		_, err := w.admin().Append(t.Context(), storeapi.Write{Series: []series.Series{point("recorded", now(), 1)}})
		require.NoError(t, err)
		time.Sleep(time.Hour)
		second.write(point("host", now(), 2), point("recorded", now(), 2))
		for _, host := range []string{"host", "recorded"} {
			samples, err := count(second, host, began)
			require.NoError(t, err)
			require.Equal(t, 2, samples, "every writer reads what is recent")
		}
		time.Sleep(72 * time.Hour)
		w.nodes[w.status(0).Owner.ID].kill()

		for _, host := range []string{"host", "recorded"} {
			_, err = count(second, host, began)
			requireCode(t, wire.Denied, err)
		}
		samples, err := count(first, "host", began)
		require.NoError(t, err)
		require.Equal(t, 2, samples, "the first writer reads all")
		moved := began + (30 * time.Minute).Milliseconds()
		samples, err = count(second, "host", moved)
		require.NoError(t, err)
		require.Equal(t, 1, samples, "a host's new agent reads from the move on")

		first.write(point("host", now(), 3))
		_, err = count(second, "host", moved)
		requireCode(t, wire.Denied, err)
	})
}

func TestAnAgentReadsOnlyTheSourcesThatItHasWritten(t *testing.T) {
	inWorld(t, 1, twoNodes, func(t *testing.T, w *world) {
		a := w.agent("agent")
		a.write(point("own", now(), 1))
		w.agent("other").write(point("secret", now(), 1))
		w.nodes[w.status(0).Owner.ID].kill() // The right outlasts a takeover.

		found, err := read(t.Context(), a.Queryable(storeapi.ReadOptions{Sources: []plan.Source{"host=own"}}), labels.MustNewMatcher(labels.MatchRegexp, "host", "own|secret"))
		require.NoError(t, err)
		assert.Len(t, found, 1)
		assert.Contains(t, found, "own")
		for _, named := range [][]plan.Source{nil, {"host=secret"}, {"host=own", "host=secret"}, {"host=unknown"}, {"*"}} {
			_, err = read(t.Context(), a.Queryable(storeapi.ReadOptions{Sources: named}), everything)
			requireCode(t, wire.Denied, err)
			_, err = a.Headers(t.Context(), 0, storeapi.HeadersRequest{Sources: named})
			requireCode(t, wire.Denied, err)
			_, err = a.Sources(t.Context(), 0, storeapi.SourcesRequest{Sources: named})
			requireCode(t, wire.Denied, err)
		}
		for _, path := range []string{"query?query=m", "labels", "metadata", "read", "write?direct=true"} {
			status, _ := w.request(wire.Agent, w.status(0).Owner.Address+"/api/v1/"+path, []byte{})
			assert.Equal(t, http.StatusForbidden, status, path)
		}
	})
}

func TestEachCallIsOpenOnlyToItsRoles(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		readers := []wire.Role{wire.Raw, wire.Controller, wire.Aggregator, wire.Engine, wire.Admin}
		for method, allowed := range map[string][]wire.Role{
			storeapi.Append.Name:          {wire.Agent, wire.Raw, wire.Engine, wire.Admin},
			storeapi.Head.Name:            readers,
			storeapi.LookUp.Name:          readers,
			storeapi.Metadata.Name:        readers,
			storeapi.Status.Name:          readers,
			storeapi.FollowCatalog.Name:   readers[1:],
			storeapi.AppendCatalog.Name:   {wire.Controller},
			storeapi.SnapshotCatalog.Name: {wire.Controller},
			pull.LogPanes.Name:            {wire.Engine},
			pull.LogChanges.Name:          {wire.Engine},
			storeapi.RecentChanges.Name:   {wire.Engine},
			storeapi.Losses.Name:          {wire.Engine},
			storeapi.Share.Name:           {wire.Raw},
			storeapi.Weigh.Name:           {wire.Raw},
			storeapi.ClearGap.Name:        {wire.Admin},
			storeapi.RepairBlock.Name:     {wire.Admin},
			storeapi.SetRetention.Name:    {wire.Admin},
		} {
			for _, role := range append(readers, wire.Agent, wire.Stranger.Role) {
				transport := wire.HTTPTransport{Client: w.net.Client(wire.Identity{Role: role, ID: "caller"})}
				_, err := transport.RoundTrip(t.Context(), wire.Peer{URL: "http://a"}, method, nil)
				assert.Equal(t, !slices.Contains(allowed, role), wire.Is(err, wire.Denied), "%s by %s: %v", method, role, err)
			}
		}
	})
}

func TestOnlyTheCoreCanSayThatAStoreReplacesAnother(t *testing.T) {
	for role, gaps := range map[wire.Role]int{wire.Agent: 0, wire.Aggregator: 0, wire.Engine: 1, wire.Controller: 1} {
		inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
			layout, err := w.admin().Layout(t.Context())
			require.NoError(t, err)
			binding, err := storeapi.LoadBinding(t.TempDir(), layout.Store)
			require.NoError(t, err)
			caller := w.net.Client(wire.Identity{Role: role, ID: "caller"})
			client, err := storeapi.NewClient(storeapi.Config{Addresses: w.addresses, HTTP: caller, Binding: binding})
			require.NoError(t, err)

			_, _ = read(t.Context(), client, everything) // An agent may not read that.
			require.Len(t, w.gaps(), gaps, role)
			_, err = client.Confirm(t.Context(), 0, storeapi.ConfirmRequest{})
			require.NoError(t, err)
			require.Len(t, w.gaps(), gaps, role)
		})
	}
}

func TestAResendPassesLimitsOnlyAtTheTimesOfAGap(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		require.NoError(t, w.admin().SetLimits(t.Context(), cardinality.Limits{SeriesPerTeam: 10}))
		a := w.agent("agent")
		resend := func(sent ...series.Series) error {
			reply, err := a.Append(t.Context(), storeapi.Write{Writer: a.writer, Series: sent, Mending: true})
			require.Empty(t, reply.Refusals)
			return err
		}
		week := (7 * 24 * time.Hour).Milliseconds()
		many, old, future := users("cart", "h", 0, 20), point("h", now()-week, 1), point("h", now()+week, 1)
		requireCode(t, wire.Unavailable, resend(many...))
		requireCode(t, wire.Unavailable, resend(old))

		_, err := objectlog.Restore(t.Context(), w.backUp(), w.bucket, objectlog.RestoreOptions{Replace: true})
		require.NoError(t, err)
		for _, gap := range w.gaps() {
			require.NoError(t, w.admin().ClearGap(t.Context(), gap))
		}
		require.NoError(t, resend(many...))
		require.NoError(t, resend(old))
		requireCode(t, wire.Unavailable, resend(future))
		time.Sleep(2 * objectlog.GapAfter)
		requireCode(t, wire.Unavailable, resend(users("cart", "h", 20, 40)...))
	})
}

func TestAnAgentStatesOnlyItsOwnDebt(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		_, err := w.agent("agent").Confirm(t.Context(), 0, storeapi.ConfirmRequest{Debt: &header.Debt{Agent: "victim"}})
		requireCode(t, wire.Denied, err)
	})
}
