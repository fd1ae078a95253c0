package load

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// queryTimeout is Grafana's.
	queryTimeout = 30 * time.Second
	// maxInFlight keeps a stalled server from exhausting the driver. A request past it is logged as failed.
	maxInFlight = 10_000
	maxReserved = 2_000_000
)

// Client sends queries as form-encoded POSTs. Like Grafana, it lets net/http ask for gzip and inflate it,
// so an answer has not ended until it is inflated.
type Client struct {
	http     http.Client
	balancer *balancer
	received atomic.Int64
}

// NewClient returns a client that keeps its connections.
func NewClient() *Client { return NewClientAt(new(net.Dialer).DialContext) }

// NewDriverClient returns a balanced client, and readies a process that does nothing else for graphs up to a length.
func NewDriverClient(engines []string, silence, longest time.Duration) *Client {
	// A collection takes a quarter of the cores, and its delay would be timed as the engines'.
	debug.SetGCPercent(400)
	// A graph of every service takes about 1 MiB for each hour, up to 24.
	Reserve(2*runtime.GOMAXPROCS(0), (2+int(min(longest.Hours(), 24)))<<20)
	return NewClient().Balanced(engines, silence)
}

// NewClientAt returns a client whose connections dial makes.
func NewClientAt(dial func(ctx context.Context, network, address string) (net.Conn, error)) *Client {
	c := new(Client)
	c.http.Transport = &http.Transport{
		MaxIdleConnsPerHost: maxInFlight, IdleConnTimeout: time.Minute, ReadBufferSize: 64 << 10,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return counted{conn, &c.received}, nil
		},
	}
	return c
}

// Received returns the bytes that the client has read from its connections.
func (c *Client) Received() int64 { return c.received.Load() }

type counted struct {
	net.Conn
	received *atomic.Int64
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

// Close ends the client's health checks, and drops its idle connections.
func (c *Client) Close() {
	if c.balancer != nil {
		c.balancer.stop()
	}
	c.http.CloseIdleConnections()
}

// Ask sends a request to the first engine, and reads the response into body. Like a load balancer, it tries
// the next engine if the connection fails, and the time lost counts.
func (c *Client) Ask(ctx context.Context, engines []string, r Request, body *bytes.Buffer) Answer {
	return c.ask(ctx, engines, r, body)
}

// sink takes a response.
type sink interface {
	io.ReaderFrom
	Reset()
}

func (c *Client) ask(ctx context.Context, engines []string, r Request, body sink) Answer {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	path, form := r.Form()
	encoded := form.Encode()
	a := Answer{Request: r, Sent: time.Now().UnixMicro()}
	a.Intended = a.Sent
	for i, engine := range engines {
		body.Reset()
		status, err := c.balancer.guard(ctx, engine, func(ctx context.Context) (int, error) { return c.post(ctx, engine+path, encoded, body) })
		a.Engine, a.Rerouted, a.Ended = engine, engines[:i], time.Now().UnixMicro()
		if err == nil {
			a.Status, a.Failure = status, ""
			break
		}
		body.Reset()
		a.Failure = err.Error()
		if ctx.Err() != nil {
			break
		}
	}
	return a
}

func (c *Client) post(ctx context.Context, url, form string, body sink) (int, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(form))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := c.http.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = body.ReadFrom(response.Body)
	return response.StatusCode, err
}

// Config describes a run of queries.
type Config struct {
	// Engines are base URLs, which take requests in turn.
	Engines []string
	// PerSecond is the mean rate of Poisson arrivals.
	PerSecond float64
	// Even spaces the arrivals evenly instead, to time one kind of request by itself.
	Even     bool
	Duration time.Duration
	Seed     uint64
	// Draw makes each request, as Mix.Draw does.
	Draw func(random *rand.Rand, now time.Time) Request
	// Client, if given, keeps its connections from one run to the next.
	Client *Client
	// GiveUp, if above 0, ends the run early once its p99 is sure to be above this.
	GiveUp time.Duration
}

// Drive sends queries for the duration, or until ctx ends, and returns once all are in the log.
// The schedule never waits for an answer, so a slow server cannot lower the load or hide its delay.
func Drive(ctx context.Context, c Config, log *Log) error {
	if len(c.Engines) == 0 || !(c.PerSecond > 0 && c.PerSecond <= 1e6) {
		return errors.New("a query load needs an engine, and a rate above 0 and up to 1000000 a second")
	}
	client, expected := c.Client, c.PerSecond*c.Duration.Seconds()
	if client == nil {
		client = NewClient()
		defer client.Close()
	}
	log.reserve(int(min(1.05*expected, maxReserved)))
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var (
		random = rand.New(rand.NewPCG(c.Seed, 0))
		ring   = ringOf(c.Engines)
		slow   atomic.Int64
		start  = time.Now()
	)
	g, running := errgroup.WithContext(ctx)
	g.SetLimit(maxInFlight)
	for n, due := 0, start; due.Sub(start) < c.Duration && running.Err() == nil; n++ {
		intended, r := due.UnixMicro(), c.Draw(random, due)
		// Requests that are already due go out together, without a trip through the scheduler for each.
		if wait := time.Until(due); wait > 0 {
			select {
			case <-time.After(wait):
			case <-running.Done():
				return g.Wait()
			}
		}
		if client.balancer != nil {
			ring = *client.balancer.ring.Load()
		}
		engines := ring[n%(len(ring)/2):][:len(ring)/2]
		if !g.TryGo(func() error {
			body := &buffer{Buffer: small.get()}
			defer body.release()
			if c.GiveUp > 0 {
				defer time.AfterFunc(time.Until(time.UnixMicro(intended))+c.GiveUp, func() {
					// Twice the 1% allows for Poisson arrivals that exceed their mean.
					if float64(slow.Add(1)) > 1+expected/50 {
						giveUp()
					}
				}).Stop()
			}
			// A request under way when the run is stopped still gets its answer.
			a := client.ask(context.WithoutCancel(ctx), engines, r, body)
			a.Intended = intended
			return log.Add(a, body.Bytes())
		}) {
			a := Answer{Request: r, Intended: intended, Sent: intended, Ended: intended, Failure: "not sent: too many requests are unanswered"}
			if err := log.Add(a, nil); err != nil {
				return errors.Join(err, g.Wait())
			}
		}
		gap := 1.0
		if !c.Even {
			gap = random.ExpFloat64()
		}
		due = due.Add(time.Duration(min(gap/c.PerSecond, c.Duration.Seconds()) * float64(time.Second)))
	}
	return g.Wait()
}
