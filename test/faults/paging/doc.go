// Package paging has scripts that run rules on real processes, with a real Alertmanager, while data is late or lost.
//
// Each takes minutes of real time, so they run only with TERRACE_TEST_PAGING=1. A script exits 0 if the promises hold,
// 1 if one is broken, and 2 if it cannot set its scene. With the argument "control" it leaves the fault out.
package paging
