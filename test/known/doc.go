// Package known shows the open bugs that take minutes, or real peers. Each has a script, which runs only on request:
//
//	TERRACE_TEST_OPEN=1 go test ./test/known -timeout 30m -v
//
// A script needs Python 3. It exits 1 if its bug shows, and 0 with the argument "control", which leaves the trigger out.
package known
