package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// script gives the store its shards, and runs the aggregators and engines until ctx ends.
func (r *run) script(ctx context.Context) error {
	store, err := storeapi.NewClient(storeapi.Config{Addresses: []string{r.raw}, HTTP: http.DefaultClient, Patience: time.Minute})
	if err != nil {
		return err
	}
	url, err := r.serveAggregators(ctx)
	if err != nil {
		return err
	}
	for i := range r.Regions {
		id := fmt.Sprint("host-", i)
		_, err = store.Append(ctx, storeapi.Write{
			Writer: header.Writer{ID: id, Address: url, Region: r.region(i)},
			Series: []series.Series{{Labels: labels.FromStrings("__name__", "up", "host", id), Samples: []series.Sample{{T: time.Now().UnixMilli()}}}},
		})
		if err != nil {
			return err
		}
	}
	for i := range r.Aggregators {
		go r.follow(ctx, store, plan.Node{ID: fmt.Sprint("aggregator-", i), Tier: plan.Aggregator, Region: r.region(i), URL: url, Budget: 2 << 30})
	}
	for i := range r.Engines {
		go r.follow(ctx, store, plan.Node{ID: fmt.Sprint("engine-", i), Tier: plan.Engine, URL: fmt.Sprintf("http://engine-%d.invalid", i), Budget: 12 << 30, Disk: 512 << 30})
	}
	time.Sleep(3 * time.Second) // All register before the first plan is made.
	return nil
}

func (r *run) region(i int) string { return fmt.Sprint("region-", i%r.Regions) }

// serveAggregators answers for all of them. Each measures 20,000 summaries a second, and finds the same ten groups of every summary.
func (r *run) serveAggregators(ctx context.Context) (url string, _ error) {
	builder := summary.NewBuilder(&plan.Summary{Kind: plan.Count, Grouping: plan.Grouping{Labels: []string{"k"}}, Partitions: 1}, []int64{0})
	for i := range 10 {
		ref, _ := builder.Series(labels.FromStrings("k", fmt.Sprint(i)))
		builder.Add(ref, 0, 1)
	}
	block, err := builder.Block()
	if err != nil {
		return "", err
	}
	size := block.Size("")
	size.Series = 10
	var replies sync.Map // by the number of summaries
	peers := wire.HTTPServer{Mux: http.NewServeMux()}
	peers.ServeOpen(pull.ShardPrepare.Name, func(w http.ResponseWriter, request *http.Request) error {
		_, err := io.Copy(io.Discard, request.Body)
		if err == nil {
			_, err = w.Write([]byte{0xa0}) // an empty map
		}
		return err
	})
	peers.Serve(pull.ShardMeasure.Name, func(_ context.Context, body []byte) ([]byte, error) {
		var request struct{ Summaries []skipped }
		err := wire.Decoder.Unmarshal(body, &request)
		if err != nil {
			return nil, err
		}
		count := len(request.Summaries)
		reply, _ := replies.LoadOrStore(count, sync.OnceValues(func() ([]byte, error) {
			return cbor.Marshal(pull.MeasureReply{Sizes: slices.Repeat([]summary.Size{size}, count)})
		}))
		time.Sleep(time.Duration(count) * time.Second / 20_000)
		return reply.(func() ([]byte, error))()
	})
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", r.Address+":0")
	if err != nil {
		return "", err
	}
	go func() { _ = (&http.Server{Handler: peers.Mux, ReadHeaderTimeout: time.Minute}).Serve(listener) }() // It ends with the process.
	return "http://" + listener.Addr().String(), nil
}

// skipped is a value that is not decoded.
type skipped struct{}

func (*skipped) UnmarshalCBOR([]byte) error { return nil }

// noDisk keeps nothing.
type noDisk struct{}

func (noDisk) Load() (catalog.State, error) { return catalog.State{}, fs.ErrNotExist }
func (noDisk) Save(catalog.State) error     { return nil }

// forgetful fetches plans, and gives its follower empty ones, since so many copies would not fit.
type forgetful struct{ wire.HTTPTransport }

func (f forgetful) RoundTrip(ctx context.Context, to wire.Peer, method string, body []byte) ([]byte, error) {
	if method != controlapi.Plan.Name {
		return f.HTTPTransport.RoundTrip(ctx, to, method, body)
	}
	var request controlapi.PlanRequest
	err := wire.Decoder.Unmarshal(body, &request)
	if err != nil {
		return nil, err
	}
	response, err := f.Open(ctx, to, method, "", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	if err != nil {
		return nil, err
	}
	return cbor.Marshal(plan.Plan{Generation: request.Generation, ID: request.ID})
}

func (r *run) follow(ctx context.Context, store *storeapi.Client, n plan.Node) {
	direct := wire.HTTPTransport{Client: &http.Client{Transport: new(http.Transport)}}
	client := &controlapi.Client{Transport: direct, URLs: r.urls}
	if n.Tier == plan.Aggregator {
		client.Transport = forgetful{direct}
	}
	follower := catalog.NewFollower(client, store, noDisk{}, slog.New(slog.DiscardHandler))
	follower.Run(ctx, func() controlapi.NodeReport {
		report, state := controlapi.NodeReport{Node: n}, follower.State()
		for _, p := range state.Plans {
			report.Generations = append(report.Generations, r.reportOn(p, state.Catalog, n.ID))
		}
		for _, shard := range state.Catalog.Shards {
			if len(shard.Aggregators) > 0 && shard.Aggregators[0] == n.ID {
				report.Shards = append(report.Shards, controlapi.ShardReport{Shard: shard.ID})
			}
		}
		return report
	}, func(catalog.State) {})
}

// reportOn has an engine build a plan at an even pace, for a time that follows its size.
func (r *run) reportOn(p *plan.Plan, c *plan.Catalog, id string) controlapi.GenerationReport {
	listed, _ := c.Numbered(p.Generation)
	takes := r.Build.Seconds() * min(1, float64(len(p.Summaries)+1)/10_000)
	progress := min(1, time.Since(time.UnixMilli(listed.Installed)).Seconds()/takes)
	report := controlapi.GenerationReport{Generation: p.Generation, ID: p.ID}
	for held := range p.Held() {
		if slices.Contains(c.Holders(held), id) {
			report.Summaries = append(report.Summaries, controlapi.SummaryReport{Key: held.Key, Ready: progress == 1, Coarse: progress > 0.5, Progress: progress, Bytes: 1000})
		}
	}
	return report
}
