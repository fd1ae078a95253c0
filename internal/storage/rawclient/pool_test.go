package rawclient

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// machine is an address that answers with a status, or never if that is 0.
type machine struct {
	*httptest.Server
	status, writes atomic.Int64
	// slow delays the answers to writes.
	slow atomic.Bool
	// behind makes it say that a sample is from the future.
	behind atomic.Bool
}

// machines returns a client of n addresses, and those in the order that it tries them for writes.
func machines(t *testing.T, n int) (write func(context.Context) error, p *pool, ordered []*machine) {
	byURL := map[string]*machine{}
	var urls []string
	for range n {
		m, ended := new(machine), make(chan struct{})
		m.status.Store(http.StatusOK)
		m.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				if m.writes.Add(1); m.slow.Load() {
					time.Sleep(hungAfter + pingTimeout + time.Second)
				}
			}
			if m.status.Load() == 0 {
				<-ended
				return
			}
			if m.behind.Load() {
				http.Error(w, `timestamp too new: 1 metric: "up"`, http.StatusBadRequest)
				return
			}
			w.WriteHeader(int(m.status.Load()))
		}))
		t.Cleanup(func() { close(ended); m.Close() })
		byURL[m.URL], urls = m, append(urls, m.URL)
	}
	remote, err := Dial(Config{URL: urls[0]})
	require.NoError(t, err)
	p, err = parsePool("", strings.Join(urls, ", "))
	require.NoError(t, err)
	for _, u := range p.urls {
		ordered = append(ordered, byURL[u.String()])
	}
	return func(ctx context.Context) error {
		resp, err := remote.do(ctx, http.MethodPost, route{pool: p}, []byte("x"), http.Header{})
		if err == nil {
			discard(resp)
		}
		return err
	}, p, ordered
}

func TestACallPassesOverDeadAddresses(t *testing.T) {
	write, _, m := machines(t, 4)
	require.NoError(t, write(t.Context()))
	m[0].Close()
	m[1].Close()
	require.NoError(t, write(t.Context()))
	require.NoError(t, write(t.Context()))
	require.EqualValues(t, 2, m[2].writes.Load())
	require.Zero(t, m[3].writes.Load())
}

func TestAFailingAddressIsLeftWithoutRepeatingTheCall(t *testing.T) {
	write, p, m := machines(t, 3)
	m[0].status.Store(http.StatusBadRequest)
	require.Error(t, write(t.Context()))
	m[0].status.Store(http.StatusServiceUnavailable)
	require.ErrorContains(t, write(t.Context()), "503", "a refusal of the data is no reason to leave")
	require.Zero(t, m[1].writes.Load())

	m[1].status.Store(0)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.Error(t, write(ctx))
	require.NoError(t, write(t.Context()))
	require.EqualValues(t, 1, m[2].writes.Load())

	m[0].status.Store(http.StatusOK)
	p.looked = time.Now().Add(-homeInterval)
	require.Eventually(t, func() bool { return write(t.Context()) == nil && m[0].writes.Load() > 2 }, time.Minute, time.Millisecond)
}

func TestAnAddressWhoseClockMayBeBehindIsLeft(t *testing.T) {
	write, _, m := machines(t, 3)
	m[0].behind.Store(true)
	require.NoError(t, write(t.Context()))
	m[1].behind.Store(true)
	m[2].behind.Store(true)
	require.ErrorContains(t, write(t.Context()), "too new")
}

func TestASilentAddressLosesTheCallAndASlowOneKeepsIt(t *testing.T) {
	for name, moved := range map[string]int64{"silent": 1, "slow": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			write, _, m := machines(t, 2)
			if m[0].slow.Store(name == "slow"); name == "silent" {
				m[0].status.Store(0)
			}
			require.NoError(t, write(t.Context()))
			require.Equal(t, moved, m[1].writes.Load())
		})
	}
}

func TestCallsForMarkersShareARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, name := NewMemory(), func(i int) string { return fmt.Sprintf("a.b|c~%d", i) }
		var reads atomic.Int64
		store := storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
			reads.Add(1)
			return memory.querier(from, to)
		})
		const writers = maxWriters + 50
		for i := range writers {
			for position := range plan.Position(3) {
				_, err := memory.Write(t.Context(), nil, &Marker{Writer: name(i), Position: position + 1})
				require.NoError(t, err)
			}
		}
		var shared markerReads
		var calls sync.WaitGroup
		impatient, cancel := context.WithTimeout(t.Context(), markerMuster/2)
		defer cancel()
		calls.Go(func() {
			_, err := shared.read(impatient, store, name(0), 0)
			assert.Error(t, err)
		})
		synctest.Wait()
		for i := range writers {
			calls.Go(func() {
				want, _ := memory.Markers(t.Context(), name(i), plan.Position(i%3))
				got, err := shared.read(t.Context(), store, name(i), plan.Position(i%3))
				assert.NoError(t, err)
				assert.Len(t, got, 3-i%3)
				assert.Equal(t, want, got)
			})
		}
		calls.Wait()
		require.EqualValues(t, 2, reads.Load())
	})
}

func TestNodesSpreadOverTheAddresses(t *testing.T) {
	first := map[string]int{}
	for range 900 {
		p, err := parsePool("--raw-url", "http://a,http://b,http://c")
		require.NoError(t, err)
		at, _ := p.pick()
		first[p.urls[at].Host]++
	}
	for _, host := range []string{"a", "b", "c"} {
		require.InDelta(t, 300, first[host], 100, host) // seven standard deviations
	}
}

func TestAReplicaThatIsCutOffFromItsRingFailsNoRead(t *testing.T) {
	for name, cutOff := range map[string]http.HandlerFunc{
		"it waits for the others": func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		},
		"it has given up on them": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "too many unhealthy instances in the ring", http.StatusBadRequest)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lone := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodHead {
					cutOff(w, r)
				}
			}))
			defer lone.Close()
			other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			defer other.Close()
			remote, err := Dial(Config{URL: lone.URL + "," + other.URL, WriteURL: other.URL})
			require.NoError(t, err)
			if remote.base.urls[0].String() != lone.URL {
				slices.Reverse(remote.base.urls)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			resp, err := remote.reach(ctx, http.MethodPost, route{pool: remote.base, path: "/api/v1/read"}, []byte("x"), http.Header{})
			require.NoError(t, err)
			discard(resp)
		})
	}
}
