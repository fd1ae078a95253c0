package enrolment

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// A token that asks who it is needs no rights, so raw nodes hold no credential of any Kubernetes cluster.
	reviewPath = "/apis/authentication.k8s.io/v1/selfsubjectreviews"
	reviewBody = `{"apiVersion": "authentication.k8s.io/v1", "kind": "SelfSubjectReview"}`
	// reviewTimeout is under callTimeout, so that the agent learns why a review failed.
	reviewTimeout  = 10 * time.Second
	maxReviewBytes = 1 << 20
	// The API server gives these only for a token that ends with its pod.
	podKey  = "authentication.kubernetes.io/pod-name"
	nodeKey = "authentication.kubernetes.io/node-name"
)

var bearerToken = regexp.MustCompile(`^[\w.~+/=-]+$`)

// kubernetesUser is whom an API server takes a token for.
type kubernetesUser struct {
	Username string
	Extra    map[string][]string
}

// checkPod fails unless a token is that of a living pod, of the right service account, on a node.
func checkPod(ctx context.Context, pods certs.Pods, token, node string) error {
	if !bearerToken.MatchString(token) {
		return wire.Errorf(wire.Denied, "this join token is for pods, and needs the token of the pod's service account too; give its file with --pod-token")
	}
	user, err := review(ctx, pods, token)
	if err != nil {
		return fmt.Errorf("asking the Kubernetes API server at %s about the pod: %w", pods.Server, err)
	}
	switch nodes := user.Extra[nodeKey]; {
	case user.Username != "system:serviceaccount:"+pods.Account:
		return wire.Errorf(wire.Denied, "this join token is for the service account %s, and the pod's token is that of %.200q", pods.Account, user.Username)
	case len(user.Extra[podKey]) == 0 || len(nodes) != 1:
		return wire.Errorf(wire.Denied, "the service account's token is not bound to a pod on a node; use a projected token, on Kubernetes 1.30 or later")
	case nodes[0] != node:
		return wire.Errorf(wire.Denied, "the pod runs on the node %.200q, so its agent's id cannot be %s", nodes[0], node)
	}
	return nil
}

// review calls only the server that the cluster's authority has signed into the join token.
func review(ctx context.Context, pods certs.Pods, token string) (kubernetesUser, error) {
	ctx, cancel := context.WithTimeout(ctx, reviewTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimRight(pods.Server, "/")+reviewPath, strings.NewReader(reviewBody))
	if err != nil {
		return kubernetesUser{}, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(pods.Authorities)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request) // A client would follow redirects.
	if err != nil {
		return kubernetesUser{}, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized {
		return kubernetesUser{}, wire.Errorf(wire.Denied, "it does not accept the pod's token, which has ended or is another cluster's")
	}
	if response.StatusCode != http.StatusCreated && response.StatusCode != http.StatusOK {
		return kubernetesUser{}, fmt.Errorf("it answered %s", response.Status)
	}
	var reply struct {
		Status struct{ UserInfo kubernetesUser }
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxReviewBytes)).Decode(&reply)
	return reply.Status.UserInfo, err
}
