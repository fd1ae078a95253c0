// Package guard keeps a panic inside the piece of work that raised it.
//
// Samples and queries reach code, Terrace's and its libraries', in more shapes than any test tries. Stored data
// that made a node panic would do so again after each restart, and on every node that stood in for it.
package guard

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
)

// maxLogged caps the stacks that a process logs, since work that fails is asked for again in every round.
const maxLogged = 20

var logged atomic.Int64

// Run returns the error of work, or one that describes its panic. Whatever work was changing may be left
// half done, so the caller must drop it.
func Run(work func() error) (err error) {
	defer func() {
		cause := recover()
		if _, isFault := cause.(interface{ Addr() uintptr }); isFault { // See debug.SetPanicOnFault.
			err = errors.New("a file could not be read: its disk or mount has failed, or it was cut short")
		} else if cause != nil {
			err = fmt.Errorf("internal error, which is a bug in Terrace: %.500s", fmt.Sprint(cause))
			if logged.Add(1) <= maxLogged {
				slog.Error("Some work was abandoned", "err", err, "stack", string(debug.Stack()))
			}
		}
	}()
	return work()
}
