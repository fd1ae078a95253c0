//go:build linux

package store

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestAnAdminRestoresAStoreAndClearsItsGaps(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	l := &load{began: time.Now().UnixMilli()}
	agent, self := s.agent(0)
	write := func(w storeapi.Write) {
		w.Writer = self
		_, err := agent.Append(t.Context(), w)
		require.NoError(t, err)
	}
	run := func(args ...string) string {
		out, err := s.command(args...)
		require.NoError(t, err)
		return out
	}
	for host := range 3 {
		write(storeapi.Write{Series: l.batch(host, 0, 0)})
	}
	run("retention", "10d")
	folder, backup := filepath.Join(s.dir, s.nodes[0].id, "store"), filepath.Join(s.dir, "backup")
	_, err := rig.Command(t.Context(), terrace(t), "backup", folder, backup)
	require.NoError(t, err)
	write(storeapi.Write{Series: l.batch(0, 0, 1)})
	s.end(syscall.SIGTERM, s.nodes...)
	_, err = rig.Command(t.Context(), terrace(t), "restore", "--replace", backup, folder)
	require.NoError(t, err)
	s.start(s.nodes...)
	write(storeapi.Write{Series: l.batch(0, 0, 1), Mending: true})
	_, err = agent.Append(t.Context(), storeapi.Write{Writer: self, Series: l.batch(1, 0, 1)})
	require.ErrorContains(t, err, "may have lost other values", "a backlog waits for agents that the backup lacks")
	fresh := &load{began: time.Now().UnixMilli()}
	write(storeapi.Write{Series: fresh.batch(1, 0, 0)})
	write(storeapi.Write{Series: fresh.batch(1, 1, 0)[1:2], Mending: true}) // This finds another value in its place.

	assert.Regexp(t, `0 +raw-0 .* 10d\n(.*\n)+Gap \w+ in log 0`, run("status"))
	assert.True(t, wire.Is(agent.SetRetention(t.Context(), 100*time.Hour), wire.Denied))
	listed := run("clear-gap", "--all", "--dry-run")
	assert.Contains(t, listed, `"host=0": 20 samples have come back`)
	assert.Contains(t, listed, `"host=1": has written since`)
	assert.Contains(t, listed, `"host=2": silent since`)
	assert.Regexp(t, `Replaced: .*host="1", n="1"} at \S+ was \S+, and is now `, listed)
	_, err = s.command("clear-gap", "nonesuch")
	assert.ErrorContains(t, err, "no open gap")
	assert.Contains(t, s.firstLine("clear-gap", "--all"), "Waiting until no agent")
	assert.Contains(t, run("status"), "Gap", "an idle agent has yet to look")
	assert.Contains(t, run("clear-gap", "--all", "--no-wait"), "Cleared")
	assert.NotContains(t, run("status"), "Gap")
}

// firstLine runs terrace store as the admin, and kills it once it has printed a line.
func (s *site) firstLine(args ...string) string {
	args = append(append([]string{"store"}, args...), "--url", "https://"+s.nodes[0].peer, "--certs", s.certs())
	command := exec.CommandContext(s.t.Context(), terrace(s.t), args...)
	output, err := command.StdoutPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, command.Start())
	line, _ := bufio.NewReader(output).ReadString('\n')
	_ = command.Process.Kill()
	_ = command.Wait()
	return line
}

func TestOneCommandStartsTheRawNodesOfADescription(t *testing.T) {
	t.Parallel()
	location := buckettest.StartMinIO(t).NewLocation(t)
	dir := t.TempDir()
	description, endpointsFile := filepath.Join(dir, "fleet.yaml"), filepath.Join(dir, "endpoints.json")
	text := fmt.Sprintf(`
store: {bucket: %q, logs: 3}
roles: {raw: {port: %d}}
machines: [{name: a, address: 127.0.0.1, run: {raw: 3}}]`, location, threeFreePorts(t))
	require.NoError(t, os.WriteFile(description, []byte(text), 0o600))
	supervisor, err := rig.Spawn(exec.Command(terrace(t), "start", "--fleet", description, "--machine", "a", "--data", dir), filepath.Join(dir, "start.log"))
	require.NoError(t, err)
	defer func() { assert.NoError(t, supervisor.Stop(syscall.SIGTERM)) }()

	var endpoints launch.Endpoints
	require.Eventually(t, func() bool {
		text, _ := os.ReadFile(endpointsFile)
		return json.Unmarshal(text, &endpoints) == nil
	}, time.Minute, 50*time.Millisecond)
	require.Len(t, endpoints.Processes, 3)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, err := rig.Command(t.Context(), terrace(t), "store", "status", "--url", endpoints.RawQuery)
		require.NoError(c, err)
		for _, p := range endpoints.Processes {
			assert.Contains(c, string(status), p.ID)
		}
	}, time.Minute, 200*time.Millisecond)

	l := &load{began: time.Now().UnixMilli()}
	for host := range hosts {
		body := remotewrite.Encode(l.batch(host, 0, 0))
		post(t, endpoints.Processes[host%3].URL+"/api/v1/write"+rig.DirectWrite, "application/x-protobuf", body)
	}
	answer := post(t, endpoints.RawQuery+"/api/v1/query", "application/x-www-form-urlencoded", []byte(`query=count({host!=""})`))
	assert.Contains(t, answer, fmt.Sprintf(`"%d"]`, hosts*seriesPerHost))
}

func post(t *testing.T, url, contentType string, body []byte) string {
	response, err := http.Post(url, contentType, bytes.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, 2, response.StatusCode/100, "%s", answer)
	return string(answer)
}

// threeFreePorts returns the first of them.
func threeFreePorts(t *testing.T) int {
	for {
		first, err := port.Free()
		require.NoError(t, err)
		err = errors.Join(port.Take(first+1), port.Take(first+2))
		if err == nil {
			return first
		}
	}
}
