// Package upgrade runs a cluster of each release, stops it, and starts it on the present source.
// Some tests compare all that the two show. Others do so under load, and judge answers and writes as the history checker does.
//
//	TERRACE_TEST_LONG=1 go test ./test/system/upgrade -v -parallel 8
//
// Each cluster needs 2 cores to itself, or it refuses queries as overloaded.
// It needs Linux, and the repository's git history, from which it builds the releases once.
package upgrade
