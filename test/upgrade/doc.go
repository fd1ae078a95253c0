// Package upgrade stops a cluster of each release under load, and starts it on the present source.
// Its answers and writes are judged as by the history checker.
//
//	TERRACE_TEST_LONG=1 go test ./test/upgrade -v
//
// Each cluster needs 2 cores to itself, or it refuses queries as overloaded: give -parallel on a small machine.
// It needs Linux, and the repository's git history, from which it builds the releases once.
package upgrade
