package cluster

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// memoryCap is what each node may allocate. A node that tries for more dies.
const memoryCap = 1 << 30

// zeros is a body with no end.
type zeros struct{}

func (zeros) Read(p []byte) (int, error) { clear(p); return len(p), nil }

type attempt struct {
	name, url, kind string
	body            func() io.Reader
	// status and says describe the refusal.
	status int
	says   string
}

func (a attempt) send(t *testing.T) (int, string, error) {
	r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, a.url, a.body())
	if err != nil {
		return 0, "", err
	}
	r.Header.Set("Content-Type", a.kind)
	if a.kind == protobuf {
		r.Header.Set("Content-Encoding", "snappy")
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, 1<<16)) // A node may hang up on a body that it refused.
	return response.StatusCode, string(text), nil
}

const protobuf, form, jsonType = "application/x-protobuf", "application/x-www-form-urlencoded", "application/json"

func fixed[Text string | []byte](text Text) func() io.Reader {
	data := []byte(text)
	return func() io.Reader { return bytes.NewReader(data) }
}

// undeclared hides a body's length.
func undeclared(size int64) func() io.Reader {
	return func() io.Reader { return io.LimitReader(zeros{}, size) }
}

func field(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

func encode(t *testing.T, series ...prompb.TimeSeries) []byte {
	data, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	require.NoError(t, err)
	return snappy.Encode(nil, data)
}

func writeAttempts(t *testing.T, url string) []attempt {
	timed := func(ahead time.Duration, labels ...string) func() io.Reader {
		now := time.Now().Add(ahead)
		return fixed(encode(t, Steady(now, now, append([]string{"__name__", "m", "host", "a"}, labels...)...)))
	}
	series := func(labels ...string) func() io.Reader { return timed(0, labels...) }
	var many []string
	for i := range 255 {
		many = append(many, fmt.Sprintf("l%03d", i), "v")
	}
	const tooLarge = http.StatusRequestEntityTooLarge
	return []attempt{
		{"body", url, protobuf, fixed(make([]byte, 32<<20+1)), tooLarge, "33554432 bytes"},
		{"body of no declared length", url, protobuf, undeclared(32<<20 + 1), tooLarge, "33554432 bytes"},
		{"decompressed size", url, protobuf, fixed(binary.AppendUvarint(nil, 2<<30-1)), tooLarge, "once decompressed"},
		{"series", url, protobuf, fixed(snappy.Encode(nil, bytes.Repeat(field(1, nil), 30_000_000))), tooLarge, "500000 series"},
		{"samples", url, protobuf, fixed(snappy.Encode(nil, field(1, bytes.Repeat(field(2, nil), 30_000_000)))), tooLarge, "5000000 samples"},
		{"labels", url, protobuf, series(many...), http.StatusBadRequest, "256 labels"},
		{"a sample too old", url, protobuf, timed(-57 * time.Hour), http.StatusBadRequest, "limit is 50h"},
		{"a sample too new", url, protobuf, timed(time.Hour), http.StatusBadRequest, "limit is 10m"},
		{"label bytes", url, protobuf, series("l", strings.Repeat("v", 64<<10)), http.StatusBadRequest, "65536 bytes"},
	}
}

func engineAttempts(base string) []attempt {
	query := func(expr string, more ...string) func() io.Reader {
		return fixed("query=" + url.QueryEscape(expr) + strings.Join(more, ""))
	}
	instant, check := base+"/api/v1/query", base+admin.Prefix+"plan/check"
	queries := func(one string, n int) func() io.Reader {
		return fixed(`{"queries":[` + strings.Repeat(one+",", n-1) + one + `]}`)
	}
	return []attempt{
		{"query body", instant, form, fixed(strings.Repeat("a", 4<<20+1)), http.StatusBadRequest, ""},
		{"query text", instant, form, query(strings.Repeat("a", 2<<20+1)), http.StatusBadRequest, "2097152 bytes"},
		{"query tokens", instant, form, query(strings.Repeat("(", 500_000)), http.StatusBadRequest, "10000 tokens"},
		{"steps", instant + "_range", form, query("1", "&start=0&end=1000000000&step=1"), http.StatusBadRequest, "11,000"},
		{"subquery steps", instant, form, query("count_over_time(vector(1)[100y:1ms])"), http.StatusBadRequest, "limit is 1000000"},
		{"computed subquery steps", instant, form, query("count_over_time(vector(1)[50y*2:1ms])"), http.StatusBadRequest, "limit is 1000000"},
		{"headers", instant + "?query=" + strings.Repeat("a", 1<<20+8192), form, fixed(""), http.StatusRequestHeaderFieldsTooLarge, ""},
		{"plan body", check, jsonType, undeclared(32<<20 + 1), http.StatusRequestEntityTooLarge, "32 MiB"},
		{"plan of empty queries", check, jsonType, queries("{}", 10_000_000), http.StatusRequestEntityTooLarge, "queries"},
		{"plan queries", check, jsonType, queries(`{"name":"a","expr":"sum(m)","skipped":"so that none is a copy"}`, 100_001), http.StatusRequestEntityTooLarge, "queries"},
		{"plan history", check, jsonType, queries(`{"name":"a","expr":"sum(m)","history":8640000000}`, 1), http.StatusOK, "at most 92d"},
		{"call", base + "/peer/v2/ping", "application/cbor", undeclared(64<<20 + 1), http.StatusInternalServerError, "too_large"},
	}
}

func TestInputPastALimitIsRefusedUnderAMemoryCap(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := startCapped(t)
	attempts := append(writeAttempts(t, c.Agents[0].Write), writeAttempts(t, c.RawQuery+"/api/v1/write?direct=true")...)
	attempts = append(attempts, engineAttempts(c.Query[0])...)
	attempts = append(attempts, attempt{"remote read", c.RawQuery + "/api/v1/read", protobuf, fixed(binary.AppendUvarint(nil, 2<<30-1)), http.StatusBadRequest, ""})
	attempts = append(attempts, tooManyPoints(c))
	for _, a := range attempts {
		began := time.Now()
		status, text, err := a.send(t)
		t.Logf("%s: %d after %v: %.150s", a.name, status, time.Since(began).Round(time.Millisecond), text)
		if assert.NoError(t, err, a.name) {
			assert.Equal(t, a.status, status, a.name)
			assert.Contains(t, text, a.says, a.name)
		}
	}

	// Together these bodies are twice the cap, and none is complete until all have been tried.
	var senders, sent sync.WaitGroup
	body := make([]byte, 31<<20)
	for range 64 {
		sent.Add(1)
		done := sync.OnceFunc(sent.Done)
		senders.Go(func() {
			defer done()
			last := readerFunc(func([]byte) (int, error) { done(); sent.Wait(); return 0, io.EOF })
			// The client may meet the closed connection before it reads a 503.
			status, _, _ := attempt{url: c.Agents[0].Write, kind: protobuf, body: func() io.Reader { return io.MultiReader(bytes.NewReader(body), last) }}.send(t)
			assert.Contains(t, []int{0, http.StatusServiceUnavailable, http.StatusBadRequest}, status)
		})
	}
	senders.Wait()

	holdTooManyConnections(t, c.Query[0])

	requireWell(t, c)
}

func startCapped(t *testing.T) *Cluster { return startCappedWith(t, 1) }

// startCappedWith gives the raw store so many times the cap of other nodes.
func startCappedWith(t *testing.T, store uint64) *Cluster {
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, "sum(jobs)")}, Args: []string{"--engine-memory=512MiB", fmt.Sprintf("--max-memory=raw=%dGiB,controller=1GiB", store)}})
	for _, p := range c.Processes {
		limit := uint64(memoryCap)
		if p.Role == "raw" {
			limit *= store
		}
		require.NoError(t, unix.Prlimit(p.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	}
	return c
}

// requireWell checks that no node has died, and that a write still reaches the summaries.
func requireWell(t *testing.T, c *Cluster) {
	now, err := rig.ReadEndpoints(c.Config.EndpointsFile())
	require.NoError(t, err)
	require.Equal(t, c.Processes, now.Processes, "a node died")
	require.NotRegexp(t, "ended", readFile(t, c.Config.LogFile()), "a node died")
	for _, p := range c.Processes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
		require.NoError(t, err, "%s died", p.ID)
		t.Logf("%s %s", p.ID, regexp.MustCompile(`VmHWM.*`).Find(status))
	}
	at := time.Now().Add(-5 * time.Minute).Truncate(time.Minute)
	c.Write(0, Steady(at, at, "__name__", "jobs", "host", "a"))
	c.Wait()
	require.InDelta(t, 1000, c.Value("sum(jobs)", at, "summary"), 0)
}

// tooManyPoints stores some series, and returns a query for more of their points than fit under the cap.
func tooManyPoints(c *Cluster) attempt {
	at := time.Now().Add(-4 * time.Hour)
	series := make([]prompb.TimeSeries, 10_000)
	for i := range series {
		series[i] = Steady(at, at, "__name__", "wide", "host", "a", "i", fmt.Sprint(i))
	}
	c.Write(0, series...)
	body := fmt.Sprintf("query=last_over_time(wide[1d])&start=%d&end=%d&step=1", at.Unix(), at.Unix()+10_000)
	return attempt{"points", c.Query[0] + "/api/v1/query_range", form, fixed(body), http.StatusUnprocessableEntity, "--query-max-points"}
}

func holdTooManyConnections(t *testing.T, base string) {
	const limit = 10_000
	var files unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &files))
	if files.Cur < 2*limit {
		t.Log("connections: not tried, since too few files may be open")
		return
	}
	var status string
	for range limit + 1 {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(base, "http://"))
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "GET /-/healthy HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		status, err = bufio.NewReaderSize(conn, 64).ReadString('\n')
		if err != nil || !strings.Contains(status, "200") {
			break
		}
	}
	require.Contains(t, status, "503")
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func readFile(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}
