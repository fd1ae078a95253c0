// Package enrolment is how an agent gets its certificate from a raw node, and keeps it valid.
//
// Raw nodes sign, since agents need them anyway. So controllers may be down for any time, and so may the bucket.
// Package certs decides what each certificate says.
package enrolment

import (
	"context"
	"log/slog"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// The calls that a raw node serves. The caller of Enrol has a join token, and that of Renew a certificate that was enrolled.
var (
	Enrol = wire.Method[EnrolRequest, certs.Enrolment]{Name: "raw/enrol"}
	Renew = wire.Method[RenewRequest, certs.Enrolment]{Name: "raw/renew"}
)

// EnrolRequest asks for an agent's first certificate.
type EnrolRequest struct {
	ID string `json:"id"`
	// Request is that of a certs.Key.
	Request []byte `json:"request"`
	// PodToken is that of the pod's service account, if the join token is for pods.
	PodToken string `json:"pod_token,omitempty"`
}

// RenewRequest asks for the next certificate. With no Request it asks only whom the raw node trusts.
type RenewRequest struct {
	Request []byte `json:"request,omitempty"`
}

// Serve registers both calls. A nil credential is that of a cluster without certificates, where nobody enrols.
func Serve(s wire.Server, credential *certs.Credential, log *slog.Logger) {
	if credential == nil {
		return
	}
	Enrol.Handle(s, func(ctx context.Context, r EnrolRequest) (certs.Enrolment, error) {
		enrolment, err := credential.Enrol(ctx, r.ID, r.Request, func(pods certs.Pods) error { return checkPod(ctx, pods, r.PodToken, r.ID) })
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
}
