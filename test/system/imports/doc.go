// Package imports has real servers write their folders, brings those into a store with terrace import or by an upgrade,
// and compares every sample with what the server acknowledged. Its tests need TERRACE_TEST_LONG=1.
//
// Prometheus, Cortex and Terrace's releases are built by test/support/peers. Thanos and Mimir are tested if they are on the PATH.
package imports
