package enrolment

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// Folder is where an agent keeps its certificate, within its data directory.
	Folder = "certs"

	callTimeout = 15 * time.Second
	// lookEvery is how often an agent looks for a new join token, and how soon it first repeats a call that failed.
	lookEvery = 2 * time.Second
	// askEvery is the longest that an agent goes without asking whom the raw nodes trust, and retryEvery the longest after a failure.
	askEvery, retryEvery = 10 * time.Minute, 30 * time.Second
	// asksPerLife makes an agent with a short certificate ask more often, so that it renews before status reports it.
	asksPerLife = 40
)

// Config is an agent's flags for enrolment.
type Config struct {
	JoinToken string `type:"path" placeholder:"FILE" help:"Enrol with this file from terrace token, in place of --certs. The agent then renews its own certificate, so the file may be deleted."`
	PodToken  string `type:"path" placeholder:"FILE" help:"The token of the pod's service account, if the join token is for Kubernetes."`
}

// Agent gets and keeps the certificate of one agent.
type Agent struct {
	Config
	ID string
	// Dir is for its certificate.
	Dir     string
	RawURLs []string
	Log     *slog.Logger
}

func (a *Agent) identity() wire.Identity { return wire.Identity{Role: wire.Agent, ID: a.ID} }

// Join returns once the folder has a usable certificate. It waits for a raw node, but fails if the token is refused.
// It writes nothing unless it succeeds.
func (a *Agent) Join(ctx context.Context) error {
	_, unusable := certs.Load(a.Dir, a.identity())
	if unusable == nil {
		return nil
	}
	for pause := lookEvery; ; pause = min(2*pause, retryEvery) {
		token, err := certs.LoadToken(a.JoinToken, a.ID)
		if err != nil {
			return fmt.Errorf("%s has no valid certificate of %s, so it must enrol: %w", a.Dir, a.identity(), err)
		}
		err = a.enrol(ctx, token, nil)
		if _, mayMend := errors.AsType[unanswered](err); !mayMend {
			return err
		}
		a.Log.Warn("Waiting to enrol", "err", err)
		if !await.Sleep(ctx, jittered(pause)) {
			return ctx.Err()
		}
	}
}

// Keep renews a credential that Join has made, until ctx ends. It enrols again if that cannot be renewed, or once there is a newer token.
// No failure stops the agent, whose scrapes wait on its disk meanwhile.
func (a *Agent) Keep(ctx context.Context, credential *certs.Credential) {
	// Each has its own pace, so that a token that is refused does not hold up renewals.
	var enrolling, renewing pace
	for {
		enrolling.try(ctx, a.Log, "Cannot enrol again", 0, func() error {
			token, err := a.tokenToUse(credential, renewing.failure)
			if token == nil {
				return err
			}
			err = a.enrol(ctx, token, credential)
			if err == nil {
				credential.Reread()
				renewing = pace{}
			}
			return err
		})
		period := min(askEvery, credential.Life()/asksPerLife)
		renewing.try(ctx, a.Log, "Cannot renew the certificate", period, func() error { return a.renew(ctx, credential) })
		if !await.Sleep(ctx, min(lookEvery, max(period, time.Second/4))) {
			return
		}
	}
}

// tokenToUse returns neither a token nor an error if the agent has no reason to enrol again.
// A token that has ended or is gone is an error only for an agent that needs one.
// renewal is why the last renewal failed, or nil. An older token is of use only to an agent that is refused, and not while raw nodes are down.
func (a *Agent) tokenToUse(credential *certs.Credential, renewal error) (*certs.Token, error) {
	token, err := certs.LoadToken(a.JoinToken, a.ID)
	_, lost := os.Stat(credential.File)
	switch {
	case time.Now().After(credential.Expires()), lost != nil:
		return token, err
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, certs.ErrTokenEnded):
		return nil, nil
	case err != nil:
		return nil, err
	}
	_, mayMend := errors.AsType[unanswered](renewal)
	if age := token.Compare(credential); age > 0 || renewal != nil && (age == 0 || !mayMend) {
		return token, nil
	}
	return nil, nil
}

// enrol takes the credential that the agent runs with, or nil.
func (a *Agent) enrol(ctx context.Context, token *certs.Token, running *certs.Credential) error {
	key, err := certs.NewKey()
	if err != nil {
		return err
	}
	request := EnrolRequest{ID: a.ID, Request: key.Request}
	if running != nil {
		request.Proof, err = running.Prove(key.Request)
		if err != nil {
			return err
		}
	}
	if token.Terms.Pods != nil && a.PodToken != "" {
		text, err := os.ReadFile(a.PodToken)
		if err != nil {
			return fmt.Errorf("--pod-token: %w", err)
		}
		request.PodToken = strings.TrimSpace(string(text))
	}
	enrolment, err := askAny(ctx, token.Credential, a.RawURLs, Enrol, request)
	if err == nil {
		err = enrolment.Save(a.Dir, a.identity(), key)
	}
	if err != nil {
		return fmt.Errorf("enrolling with the join %s: %w", token.Holder(), err)
	}
	a.Log.Info("Enrolled", "token", token.Holder().ID)
	return nil
}

// renew takes up whom the raw nodes trust. In the last third of the certificate's life, it replaces that and its key.
func (a *Agent) renew(ctx context.Context, credential *certs.Credential) (err error) {
	var key certs.Key
	if time.Until(credential.Expires()) < credential.Life()/3 {
		key, err = certs.NewKey()
		if err != nil {
			return err
		}
	}
	enrolment, err := askAny(ctx, credential, a.RawURLs, Renew, RenewRequest{Request: key.Request})
	if err != nil {
		return err
	}
	defer credential.Reread()
	return enrolment.Save(a.Dir, a.identity(), key)
}

// unanswered is a failure that waiting may mend.
type unanswered struct{ error }

// askAny tries the raw nodes in a random order until one agrees, since their files may differ while an admin copies them.
// The error is unanswered unless some node has refused the caller, or every node is of another cluster.
func askAny[Request any](ctx context.Context, as *certs.Credential, urls []string, m wire.Method[Request, certs.Enrolment], request Request) (certs.Enrolment, error) {
	client := node.PeerClient(as)
	defer client.CloseIdleConnections()
	var failures []error
	var refusal error
	strangers := 0
	for _, i := range rand.Perm(len(urls)) {
		calling, cancel := context.WithTimeout(ctx, callTimeout)
		enrolment, err := m.Call(calling, wire.HTTPTransport{Client: client}, wire.Peer{URL: strings.TrimRight(urls[i], "/")}, request)
		cancel()
		if err == nil {
			return enrolment, nil
		}
		if wire.Is(err, wire.Denied) || wire.Is(err, wire.Invalid) || errors.Is(err, wire.ErrShutOut) {
			refusal = err
		}
		if _, isStranger := errors.AsType[*tls.CertificateVerificationError](err); isStranger {
			strangers++
		}
		failures = append(failures, err)
	}
	switch {
	case refusal != nil:
		return certs.Enrolment{}, refusal
	case strangers == len(urls):
		return certs.Enrolment{}, fmt.Errorf("--raw-url names no raw node of the cluster that made this credential: %w", errors.Join(failures...))
	}
	return certs.Enrolment{}, unanswered{errors.Join(failures...)}
}

// pace spaces out the tries of one task. Its zero value is due.
type pace struct {
	due     time.Time
	backOff time.Duration
	// failure is that of the last try, or nil.
	failure error
}

// try runs the task if it is due. It is next due a period after a success, and after a growing pause otherwise.
func (p *pace) try(ctx context.Context, log *slog.Logger, message string, period time.Duration, task func() error) {
	if time.Now().Before(p.due) {
		return
	}
	err := task()
	if err == nil {
		*p = pace{due: time.Now().Add(jittered(period))}
		return
	}
	if (p.failure == nil || err.Error() != p.failure.Error()) && ctx.Err() == nil {
		log.Warn(message, "err", err)
	}
	p.failure = err
	p.backOff = min(max(2*p.backOff, lookEvery), retryEvery)
	p.due = time.Now().Add(jittered(p.backOff))
}

// jittered keeps a fleet that started together from calling together.
func jittered(d time.Duration) time.Duration { return d/2 + rand.N(d/2+1) }
