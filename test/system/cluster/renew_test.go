package cluster

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestARunningClusterMovesToNewCertificatesAndANewAuthority(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := Start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1, Queries: []string{QueryFile(t, "sum(jobs)")}, Args: []string{"--tls"}})
	data := filepath.Join(c.Config.Dir, "data")
	dir, urls := filepath.Join(data, "certs"), publicURLs(t, c)
	at := time.Now().Add(-5 * time.Minute).Truncate(time.Minute)
	hosts := 0
	writeNewHost := func() { // which needs every role but the controller
		hosts++
		c.Write(0, Steady(at, at, "__name__", "jobs", "host", fmt.Sprint("h", hosts)))
		c.Wait()
		require.InDelta(t, 1000*hosts, c.Value("sum(jobs)", at, "summary"), 0)
	}
	certs := func(dir string, args ...string) {
		out, err := rig.Command(c.Context(), Binary(t, "terrace"), append([]string{"certs", "--dir", dir}, args...)...)
		require.NoError(t, err, "%s", out)
	}
	awaitStatus := func(what string, holds func(status string) bool) {
		require.NoError(t, Await(what, func() error {
			if out, err := c.Terrace("status"); !holds(string(out)) || !strings.Contains(string(out), "engine") {
				return errors.Join(errors.New(string(out)), err)
			}
			return nil
		}))
	}
	writeNewHost()

	certs(dir, "--renew", "--valid", "1h")
	awaitStatus("a warning of every node's certificate", func(status string) bool {
		for id := range urls {
			if !regexp.MustCompile(id + ` \(\w+ left\)`).MatchString(status) {
				return false
			}
		}
		return true
	})

	t.Log("A second authority issues the certificates, and the first is then removed from ca.pem.")
	other := t.TempDir()
	certs(other)
	for _, folder := range []string{"nodes", "admin"} {
		list := filepath.Join(dir, folder, "ca.pem")
		require.NoError(t, os.WriteFile(list+".new", []byte(readFile(t, list)+readFile(t, filepath.Join(other, "admin", "ca.pem"))), 0o600))
		require.NoError(t, os.Rename(list+".new", list))
	}
	require.NoError(t, os.Rename(filepath.Join(other, "authority.pem"), filepath.Join(dir, "authority.pem")))
	certs(dir)
	awaitStatus("the warning to end", func(status string) bool { return !strings.Contains(status, "near their end") })
	writeNewHost()
	before := map[string]int{}
	for id := range urls {
		before[id] = strings.Count(readFile(t, filepath.Join(data, "logs", id+".log")), "Took up new certificates")
	}
	require.NoError(t, os.Rename(filepath.Join(other, "admin", "ca.pem"), filepath.Join(dir, "nodes", "ca.pem")))
	for id, url := range urls {
		require.NoError(t, Await(id+" to drop the first authority", func() error {
			request(t, http.DefaultClient, http.MethodGet, url+"/metrics")
			log, err := os.ReadFile(filepath.Join(data, "logs", id+".log"))
			if strings.Count(string(log), "Took up new certificates") <= before[id] {
				return errors.Join(errors.New("it has not"), err)
			}
			require.Equal(t, 1, strings.Count(string(log), "msg=starting"), "%s restarted", id)
			return nil
		}))
	}
	// The controller that comes back has only new links, and is the only one left to lead.
	require.NoError(t, c.Node("controller-0").Kill(c.Context()))
	awaitStatus("all replicas", func(status string) bool { return !strings.Contains(status, "the controller at ") })
	c.Pause("controller-1")
	c.Pause("controller-2")
	writeNewHost()
	_, err := c.Terrace("plan", "install", "--rebuild", "--certs", filepath.Join(dir, "admin"), QueryFile(t, "sum(jobs)"))
	require.NoError(t, err)
}
