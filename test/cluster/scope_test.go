package cluster

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestAnAgentsKeyReadsNoOtherHost(t *testing.T) {
	t.Parallel()
	c := Start(t, rig.Config{Agents: 3, Aggregators: 1, Engines: 1, Args: []string{"--tls"}})
	at := time.Now().Add(-5 * time.Minute).Truncate(time.Minute)
	c.Write(0, Steady(at, at, "__name__", "salary", "host", "own"))
	c.Write(1, Steady(at, at, "__name__", "salary", "host", "payroll"), Steady(at, at, "__name__", "total"))
	key, err := certs.Load(filepath.Join(c.Config.Dir, "data", "certs", "nodes"), wire.Identity{Role: wire.Agent, ID: "agent-0"})
	require.NoError(t, err)
	_, store := request(t, http.DefaultClient, http.MethodGet, publicURLs(t, c)["raw"]+node.PeerPath)
	for _, path := range []string{"/api/v1/query?query=salary", "/api/v1/series?match[]=salary", "/api/v1/label/host/values"} {
		status, text := request(t, node.PeerClient(key), http.MethodGet, store+path)
		require.Equal(t, http.StatusForbidden, status, text)
		require.NotContains(t, text, "payroll")
	}

	remote, err := rawclient.Dial(rawclient.Config{URL: store, Secure: key.SecureTo(wire.Raw)})
	require.NoError(t, err)
	read := func(hint, name, value string) (found string, _ error) {
		q, err := remote.Querier(0, series.EndOfTime)
		require.NoError(t, err)
		defer q.Close()
		set := q.Select(t.Context(), true, &storage.SelectHints{End: series.EndOfTime, Func: hint}, labels.MustNewMatcher(labels.MatchEqual, name, value))
		for set.Next() {
			found += set.At().Labels().String()
		}
		return found, set.Err()
	}
	readsOnlyItsOwn := func() error {
		if found, err := read("", "__name__", "salary"); found != `{__name__="salary", host="own"}` {
			return errors.Join(errors.New(found), err)
		}
		return nil
	}
	require.NoError(t, Await("the store to hear from the leader", readsOnlyItsOwn))
	_, err = read("", "host", "payroll")
	require.ErrorContains(t, err, "only the sources that it has claimed")
	require.ErrorIs(t, err, rawclient.ErrForbidden)
	_, err = read("", "__name__", "total")
	require.ErrorContains(t, err, "only the sources that it has claimed")
	found, err := read("series", "host", "payroll")
	require.NoError(t, err)
	require.Equal(t, `{__name__="__terrace_withheld"}`, found, "a probe learns only that there is something")

	t.Log("An emptied agent refills.")
	c.Write(2, Steady(at, at.Add(time.Minute), "__name__", "salary", "host", "payroll", "__replica__", "a"))
	require.NoError(t, c.Node("agent-0").Wipe(c.Context()))
	require.NoError(t, Await("the emptied agent to refill", func() error {
		c.Write(0, Steady(at, at, "__name__", "salary", "host", "own"))
		if metrics, err := Get(publicURLs(t, c)["agent-0"] + "/metrics"); err != nil || !strings.Contains(string(metrics), "\nterrace_agent_samples_refilled_total 1\n") {
			return errors.Join(errors.New("it has not"), err)
		}
		return nil
	}))

	t.Log("The store keeps to this after a restart, and its last answer outlasts the controllers.")
	require.NoError(t, c.Node("raw").Kill(c.Context()))
	require.NoError(t, Await("the store to start", func() error {
		found, err := read("", "__name__", "salary")
		require.NotContains(t, found, "payroll")
		return err
	}))
	for _, id := range []string{"controller-0", "controller-1", "controller-2"} {
		c.Pause(id)
	}
	found, err = read("", "host", "own")
	require.NoError(t, err)
	require.Contains(t, found, "salary")
	_, err = read("", "host", "payroll")
	require.ErrorContains(t, err, "cannot learn which sources")
}

func TestAnAgentReadsWhileTheControllersAreDown(t *testing.T) {
	t.Parallel()
	c := Start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1, Args: []string{"--tls"}})
	key, err := certs.Load(filepath.Join(c.Config.Dir, "data", "certs", "nodes"), wire.Identity{Role: wire.Agent, ID: "agent-0"})
	require.NoError(t, err)
	_, store := request(t, http.DefaultClient, http.MethodGet, publicURLs(t, c)["raw"]+node.PeerPath)
	remote, err := rawclient.Dial(rawclient.Config{URL: store, Secure: key.SecureTo(wire.Raw)})
	require.NoError(t, err)
	require.NoError(t, Await("the store to hear from the leader", func() error {
		_, err := os.Stat(filepath.Join(string(c.Config.Disk("raw")), "controllers"))
		return err
	}))
	// The store learns of a claim beside the write, so each try gives it longer, with a host that has never been read.
	try := 0
	require.NoError(t, Await("a read without controllers", func() error {
		try++
		at, host := time.Now(), fmt.Sprint("h", try)
		c.Write(0, Steady(at, at, "__name__", "m", "host", host, "__replica__", "a"))
		time.Sleep(time.Duration(try) * time.Second)
		return c.Node("controller-0").Paused(func() error {
			return c.Node("controller-1").Paused(func() error {
				q, err := remote.Querier(0, series.EndOfTime)
				require.NoError(t, err)
				defer q.Close()
				if set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "host", host)); !set.Next() {
					return errors.Join(errors.New("no series"), set.Err())
				}
				return nil
			})
		})
	}))
}

func TestStatusNamesTheEndingCertificateOfAnAgentWithNoSource(t *testing.T) {
	t.Parallel()
	c := Start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1, Args: []string{"--tls"}})
	out, err := rig.Command(c.Context(), Binary(t, "terrace"), "certs", "--dir", filepath.Join(c.Config.Dir, "data", "certs"), "--renew", "--valid", "10h")
	require.NoError(t, err, "%s", out)
	require.NoError(t, Await("a warning", func() error {
		if out, err := c.Terrace("status"); !strings.Contains(string(out), "agent agent-0 (") {
			return errors.Join(errors.New(string(out)), err)
		}
		return nil
	}))
}

func TestAnAgentsKeyClaimsNoOtherHost(t *testing.T) {
	xfail.OnRequest(t, "series may be sent to any agent, so any agent's key claims any source")
	c, at := Start(t, rig.Config{Agents: 2, Args: []string{"--tls"}}), time.Now()
	c.Write(1, Steady(at, at, "__name__", "salary", "host", "payroll"))
	status, _ := c.Send(0, Steady(at, at, "__name__", "forged", "host", "payroll"))
	require.NotEqual(t, http.StatusNoContent, status)
}
