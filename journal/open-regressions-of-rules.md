# Three open regressions of rules (20.14, 20.17, 20.18)

A model testing the fixes to rules found these with a real Alertmanager. d1da45eb has none of them. Their scripts are in test/faults/open/testdata/rules, and the causes are by reading.

**20.14, slow-bucket-stops-rules.py.** With 7 s for each write to the bucket, nothing was recorded and nothing paged for 2 minutes, not even `TerraceRawStoreDown`.
One mend was tried: a stall now counts only while no log advances. After it, one run lost 2 points, and another again lost everything.
Probably each stall of over 10 s begins a new wait for senders, and none lasts the 45 s that the alert needs. The store should say that its writes fail, and engines should not infer that from time.
The fix of 17.4 stays, since without it a full disk resolves real alerts. Its script still passes.

**20.17, restart-loses-a-page-after-a-job-ended.py,** 4 of 5 runs. An ended job looks like a slow sender, so `findLaggards` holds the alert for 2 minutes, and its pending state too.
That justifies a late page, and not a lost one. No mend was tried. The fix of 15.1 stays, since before it ended jobs could stop all rules.

**20.18, roll-up-is-wrong-after-a-restart.py,** 2 of 2 runs. A group slower than 1m does not wait for the points that its inputs have postponed. No mend was tried.
The script's verdict was corrected after those runs, and has not been run since.
