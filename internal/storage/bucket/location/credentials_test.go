package location

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnUnansweredRequestForKeysIsMadeAgain(t *testing.T) {
	var requests atomic.Int32
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1) == 1 {
			<-t.Context().Done()
		}
		_, _ = io.WriteString(w, `{"AccessKeyId": "id", "SecretAccessKey": "secret"}`)
	}))
	t.Cleanup(mock.Close)
	// The mock must be the only source that the SDK can find.
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", mock.URL)
	defer func(usual time.Duration) { refreshTimeout = usual }(refreshTimeout)
	refreshTimeout = 200 * time.Millisecond

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	provider, err := credentialsFrom(ctx, fromAWS, "us-east-1")
	require.NoError(t, err)
	for {
		keys, err := provider.Retrieve(ctx)
		require.NoError(t, ctx.Err())
		if err == nil {
			require.Equal(t, "id", keys.AccessKeyID)
			return
		}
	}
}
