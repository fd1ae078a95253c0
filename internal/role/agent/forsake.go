package agent

import (
	"context"
	"errors"
	"io/fs"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/lineage"
)

// Forsake takes from the disk of a stopped agent what a lost history of the catalog gave it: its claims. Each is made again,
// and as if for the first time, since the source may be new to its roster. The samples stay: they may be the only copy.
func Forsake(disk Disk) error {
	file, err := disk.Read(stateFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s, damaged := unseal[state](file)
	if damaged != nil {
		return nil //nolint:nilerr // such a file claims nothing
	}
	for source, cl := range s.Claims {
		if cl.Probed = false; cl.Status == confirmed {
			cl.Status = unconfirmed
		}
		s.Claims[source] = cl
	}
	if file, err = seal(s); err != nil {
		return err
	}
	return disk.Replace(stateFile, file)
}

// enrolThrough returns an Options.Enrol that confirms no claim before the disk says which catalog gave it.
func enrolThrough(controller *controlapi.Client, tracker *lineage.Tracker) func(context.Context, controlapi.EnrolRequest) (controlapi.EnrolReply, error) {
	return func(ctx context.Context, request controlapi.EnrolRequest) (controlapi.EnrolReply, error) {
		reply, err := controlapi.Ask(ctx, controller, controlapi.Enrol, request)
		if err == nil && (len(request.Claim) > 0 || !tracker.HasWitness()) {
			err = tracker.Claimed(reply.Marker)
		}
		return reply, err
	}
}
