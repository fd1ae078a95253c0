// Package open has a script for each open bug that one shows. The README lists those bugs, and testdata/bugs.txt their scripts.
//
// A script uses the real programs. It exits 1 if its bug shows, 0 if it does not, and 2 if it cannot set its scene.
// With the argument "control" it leaves the trigger out. Its first lines say how long it takes. A fix replaces its script with a quick Go test.
// The scripts import testdata/harness.py, unless their folder has its own. To run one by hand, put testdata in PYTHONPATH.
//
// The scripts in folders named "passing" show no bug. Each needs the folder above it in PYTHONPATH.
// The scripts in testdata/witnessed/by-hand hold clusters against a real Prometheus. They need testdata/restores in PYTHONPATH.
package open
