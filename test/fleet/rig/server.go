package rig

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// Server is one program that is run by itself, such as a raw node or another monitoring system.
// It can be started again on the same disk and address, with another binary or other arguments.
type Server struct {
	// Child is the process that was started last.
	*Child
	Binary string
	Args   []string
	// ReadyURL answers 200 once the server is ready.
	ReadyURL string
	// LogFile gets the output of every start. Dir, if set, is the working directory.
	LogFile, Dir string
	Cores        Cores
}

// NewRawNode returns a raw node that has not been started. It keeps its data in a folder, and logs to a file beside that.
func NewRawNode(binary, data, address string, flags ...string) *Server {
	return &Server{
		Binary:   binary,
		Args:     append([]string{"raw", "--data", data, "--listen", address}, flags...),
		ReadyURL: "http://" + address + "/-/ready",
		LogFile:  data + ".log",
	}
}

// Start starts the server, and does not wait until it is ready.
func (s *Server) Start() error {
	command := exec.CommandContext(context.Background(), s.Binary, s.Args...)
	command.Dir = s.Dir
	child, err := s.Cores.Spawn(command, s.LogFile)
	if err == nil {
		s.Child = child
	}
	return err
}

// AwaitReady fails if the server ends, or is not ready within some time.
func (s *Server) AwaitReady(within time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	for !answersOK(ctx, s.ReadyURL) {
		if !s.Running() {
			return fmt.Errorf("%s ended before it was ready: see %s", s.Binary, s.LogFile)
		}
		if !await.Sleep(ctx, 20*time.Millisecond) {
			return fmt.Errorf("%s is not ready after %v: see %s", s.Binary, within, s.LogFile)
		}
	}
	return nil
}

func answersOK(ctx context.Context, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
