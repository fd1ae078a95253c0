# An import doubled sums, or merged two servers (7.2)

**Found by** a model testing the operator's tools, by following the manual. An import cannot be undone, so each case is now refused before anything is written.

| How it showed | Cause | Fix |
|---|---|---|
| A Thanos bucket, and then a receiver's folder, gave a sum of 10 for 5. | Only the uploaded copies have `tenant_id`, which the manual never named. | A folder with `thanos.shipper.json` needs `--label tenant_id=...`. A sidecar's needs some `--label`. |
| Two servers' counters became one, with 180 resets. | The exporter's own `cluster` hid the external one. | Any such clash needs `--label-clash`. `own` is still refused if it would merge series of this run. |
| Receivers named by `replica` gave 23 or 66 series for 33. | The refusal offered two cures, and neither fits copies. | It offers `--label replica=`, and takes no other for a block that a receiver uploaded. |

**Rejected.** Skipping the blocks that `thanos.shipper.json` lists would lose them for whoever imports only the folder.
Letting the external label always win would break graphs where history meets what Prometheus sends.

**Cost.** A Cortex ingester's folder looks like a receiver's, so it now needs `--label tenant_id=`.

**Left.** An import does not compare its labels with those of an earlier run. A wrong or missing `--label` beside `tenant_id` still doubles series.

**Tests.** internal/storage/blockimport/labels_test.go, which failed before. The three scripts pass, with their controls.
