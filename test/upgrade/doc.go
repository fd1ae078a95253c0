// Package upgrade takes a cluster from each release to the present source, node by node and under load.
// Its answers and writes are judged as by the history checker.
//
//	TERRACE_TEST_LONG=1 go test ./test/upgrade -v
//
// It needs Linux, and the repository's git history, from which it builds the releases once.
package upgrade
