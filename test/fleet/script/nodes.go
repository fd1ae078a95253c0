package script

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// forever is the duration of a tool that a later step stops.
const forever = "24h"

func (m *Machine) nodesDir() string { return filepath.Join(m.Data, "nodes") }

func (m *Machine) endpointsFile() string { return filepath.Join(m.nodesDir(), "endpoints.json") }

// start runs the machine's nodes, if it has any, and measures what it uses from then on. It leaves alone what is running.
func (m *Machine) start(ctx context.Context) error {
	var measured []string
	if len(m.Programs) > 0 {
		measured = []string{"--program", strings.Join(m.Programs, ",")}
	}
	_, unknown := m.fleet.Machine(m.Name)
	if unknown == nil {
		err := m.startNodes(ctx)
		if err != nil {
			return err
		}
		measured = append(measured, "--endpoints", m.endpointsFile())
	}
	if measured == nil {
		return nil
	}
	command := []string{filepath.Join(m.Bin, "terrace-fleet"), "usage", "--duration", forever, "--save", m.out(fmt.Sprint("usage-", time.Now().Unix()))}
	return m.daemon("usage").Start(ctx, m.out("usage.log"), append(command, measured...)...)
}

func (m *Machine) startNodes(ctx context.Context) error {
	command := []string{filepath.Join(m.Bin, "terrace"), "start", "--fleet", m.fleetFile(), "--machine", m.Name, "--data", m.nodesDir()}
	if certs := m.certs(m.Name); certs != "" {
		command = append(command, "--certs", certs)
	}
	if m.IdleAgents && m.first(wire.Agent) >= 0 {
		command = append([]string{"chrt", "--idle", "0"}, command...)
	}
	supervisor := m.daemon("nodes")
	if !supervisor.Running() {
		err := errors.Join(os.RemoveAll(m.endpointsFile()), supervisor.Start(ctx, m.out("nodes.log"), command...))
		if err != nil {
			return err
		}
	}
	for {
		endpoints, err := rig.ReadEndpoints(m.endpointsFile())
		if err == nil {
			return m.readCeilings(ctx, endpoints.Processes)
		}
		if !await.Sleep(ctx, 200*time.Millisecond) || !supervisor.Running() {
			return fmt.Errorf("the nodes are not up: %s", m.lastLine("nodes.log"))
		}
	}
}

var ceilingLine = regexp.MustCompile(`(?m)^terrace_memory_ceiling_bytes (.+)$`)

// readCeilings asks one node of each role, since those of a machine are alike.
func (m *Machine) readCeilings(ctx context.Context, nodes []rig.Process) error {
	m.note.Ceilings = map[string]float64{}
	for _, node := range nodes {
		if m.note.Ceilings[node.Role] > 0 {
			continue
		}
		text, err := get(ctx, node.URL+"/metrics")
		if err != nil {
			return err
		}
		match := ceilingLine.FindSubmatch(text)
		if match == nil {
			return fmt.Errorf("%s states no ceiling", node.ID)
		}
		m.note.Ceilings[node.Role], err = strconv.ParseFloat(string(match[1]), 64)
		if err != nil {
			return err
		}
	}
	return nil
}

func get(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// ended counts the restarts that terrace start has reported.
func (m *Machine) ended() int {
	log, _ := os.ReadFile(m.out("nodes.log")) // A machine without nodes has none.
	return bytes.Count(log, []byte("is being restarted"))
}

func (m *Machine) stop(ctx context.Context) (err error) {
	for _, name := range []string{"usage", "load", "write", "nodes"} {
		err = errors.Join(err, m.daemon(name).Stop(ctx))
	}
	return err
}
