// Package upgrade runs a cluster of each release, stops it, and starts it on the present source.
// Some tests compare all that the two show. Others do so under load, and judge answers and writes as the history checker does.
//
//	.ci/run upgrade
//
// That gives each cluster four cores to itself. With fewer than two, one refuses queries as overloaded.
// It needs Linux, and the repository's git history, from which it builds the releases once.
package upgrade
