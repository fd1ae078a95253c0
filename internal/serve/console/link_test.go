package console

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/prometheus/util/strutil"
	"github.com/stretchr/testify/require"
)

func TestAnAlertsLinkOpensItsQuery(t *testing.T) {
	mux, reply := http.NewServeMux(), httptest.NewRecorder()
	Register(mux)
	mux.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, strutil.TableLinkForExpression("a+b"), nil))
	require.Equal(t, "./#/query?expr=a%2Bb", reply.Header().Get("Location"))
}
