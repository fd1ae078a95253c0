// Package enrolment is how an agent gets its certificate from a raw node, and keeps it valid.
//
// Raw nodes sign, since agents need them anyway. So controllers may be down for any time, and so may the bucket.
// Package certs decides what each certificate says.
package enrolment

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// The calls that a raw node serves. The caller of Enrol has a join token, and that of Renew a certificate that was enrolled.
var (
	Enrol = wire.Method[EnrolRequest, certs.Enrolment]{Name: "raw/enrol"}
	Renew = wire.Method[RenewRequest, certs.Enrolment]{Name: "raw/renew"}
	// IsCalling asks another raw node about an agent's id.
	IsCalling = wire.Method[string, bool]{Name: "raw/is-calling"}
)

// askOthersWithin is how long an enrolment waits to hear whether its id is in use. A raw node that is down must not stop it.
const askOthersWithin = 3 * time.Second

// Others are the raw nodes beside the one that serves. The zero value has none.
type Others struct {
	Transport wire.Transport
	URLs      func() []string
}

// EnrolRequest asks for an agent's first certificate.
type EnrolRequest struct {
	ID string `json:"id"`
	// Request is that of a certs.Key.
	Request []byte `json:"request"`
	// PodToken is that of the pod's service account, if the join token is for pods.
	PodToken string `json:"pod_token,omitempty"`
	// Proof is nil unless the agent has a certificate already.
	Proof *certs.Proof `json:"proof,omitempty"`
}

// RenewRequest asks for the next certificate. With no Request it asks only whom the raw node trusts.
type RenewRequest struct {
	Request []byte `json:"request,omitempty"`
}

// Serve registers the calls. A nil credential is that of a cluster without certificates, where nobody enrols.
func Serve(s wire.Server, credential *certs.Credential, others Others, log *slog.Logger) {
	if credential == nil {
		return
	}
	Enrol.Handle(s, func(ctx context.Context, r EnrolRequest) (certs.Enrolment, error) {
		enrolment, err := credential.Enrol(ctx, r.ID, r.Request, r.Proof != nil, func(pods *certs.Pods) error {
			if pods != nil {
				return checkPod(ctx, *pods, r.PodToken, r.ID) // Kubernetes says whose id it is.
			}
			if !credential.IsProven(r.ID, r.Request, r.Proof) && (credential.IsCalling(r.ID) || others.isCalling(ctx, r.ID)) {
				// A host that has just been rebuilt tries again.
				return wire.Errorf(wire.Unavailable, "another agent is running with the id %s; stop or revoke that one, or give this one an id of its own", r.ID)
			}
			return nil
		})
		token, _ := wire.Caller(ctx)
		if err != nil {
			log.Warn("Refused an enrolment", "token", token.ID, "err", err)
		} else {
			log.Info("Enrolled an agent", "token", token.ID, "agent", r.ID)
		}
		return enrolment, err
	})
	Renew.Handle(s, func(ctx context.Context, r RenewRequest) (certs.Enrolment, error) {
		return credential.Renew(ctx, r.Request)
	})
	IsCalling.Handle(s, func(_ context.Context, id string) (bool, error) { return credential.IsCalling(id), nil })
}

func (o Others) isCalling(ctx context.Context, id string) bool {
	if o.URLs == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askOthersWithin)
	defer cancel()
	var asking sync.WaitGroup
	var found atomic.Bool
	for _, url := range o.URLs() {
		asking.Go(func() {
			if isCalling, err := IsCalling.Call(ctx, o.Transport, wire.Peer{URL: url}, id); err == nil && isCalling {
				found.Store(true)
			}
		})
	}
	asking.Wait()
	return found.Load()
}
