# The new ruler, tried on a bucket with a real Alertmanager

A model that wrote none of the ruler tested 8a035e43, from the manual. It found two false pages. Both have a fix in f5047f0a,
which **this test did not run**.

## Method

`rules-on-a-bucket.py` runs 3 raw nodes on MinIO, 2 engines, 2 regions of 20 hosts scraped every 15 s, and Alertmanager with a webhook.
Its rules form chains of up to three groups. A fault lasts 3 minutes, while incidents begin and end. A real Prometheus gets every sample
on time, and its range queries give the true points and, with `for` worked out by the script, the true pages. It ran no rules itself.
There were 27 runs, one of each scene, about 13 at a time on 4 cores of a busy machine.

## What held

| Promise | Scenes | Result |
|---|---|---|
| Points and pages equal Prometheus's | No fault; a raw node killed; a rolling restart | No difference, and no built-in alert. In the first two, pages and resolves came 8 to 10 s after their time. |
| 1. Points are mended | Those, and late hosts, edits, a dead host, a paused bucket, a lost region, a frozen engine, and killed engines, raw nodes, aggregators and controller | All of about 2,400 points were right in each of 22 runs. Where it was timed, that took up to 105 s from the last backlog. Each side of an edit had its own version, and a new rule recorded nothing earlier. |
| 2, 3. Alerts wait, and late pages are sent | Hosts up to 105 s late, also with an edit or a takeover; all engines down | No false page or resolve. Pages had their true starts, and `ALERTS` was right. But see the third failure. |
| 4. One page for an outage | A paused bucket; all raw nodes killed; a lost region | `TerraceRawStoreDown` came after 55 to 60 s, and `TerraceDataMissing` after 70 s, once each. But see the first two failures. |
| 5. A lost region does not stop a fleet's alert | A lost region | Low traffic paged 143 s after the cut. |
| The patience | Two hosts 180 s late, and `--alert-patience 5m` | `0s` paged after 8 s, `1m` after 31 s, and the default when the backlog came. The install's note named the last two, and gave the 5m. |

## What failed

1. **A takeover paged a lost region's pending alert.** The incident lasted 40 s, and `for` was 90 s. It showed in 3 of 3 runs, and not without
   the takeover. `takeover-pages-a-lost-regions-pending-alert.py` shows it in 4 minutes.
2. **Four resolved alerts paged again for 2 s.** An engine was killed while the bucket was paused, and started as it returned. It showed in the one run of
   `rules-on-a-bucket.py bucket+engine`. The smaller `returning-engine-reopens-a-resolved-alert.py`, on a folder, did not show it in 4 runs, so its passing proves nothing.
3. **Two incidents of one alert within one wait give one page.** After an outage of the store or of all engines it has the second's start, and the first is only in `ALERTS`.
   [Since fixed](../decisions/incidents-that-are-found-late.md), as are the next three.
4. **An alert that `label_replace` cuts off from its host stayed firing through a true resolve and a second start,** while another host was late. This is the third failure in another form.
5. **One incident paged twice** when a host was later than the patience: once without its samples, and again, with the same start, after its backlog. It showed in 2 of 2 runs (`verylate`).
6. **`ALERTS` is not fully mended after a lost region, or samples later than the patience.** Times judged without the samples keep an extra point or lack one. The manual says that it is mended to the true times.
7. A first install warns that it "found no recent series" for a metric that the same install records. Fixed: the note leaves out what any query of the plan records, and `TestAMetricThatThePlanRecordsIsNotNotedAsMisspelt` failed before.

Samples 180 s late, with the default patience, also gave pages that Prometheus would not, and lost a 15 s one. Promise 3 allows that.
A lost region's short incident got no page after the backlog either, as promise 4 allows.

## The tester's mistakes

- The first 13 runs assumed the wrong phase for a group of 30 s. That series was compared again at its own times on the running clusters, and all 13 were right.
- Five more runs (`rich`) added joins, `topk`, subqueries, offsets and staleness markers. Their `topk` had ties, so 34 to 76 points differed in each, even with no fault.
  Only the first differences were printed, and the second check came too late. **So those five runs say nothing about points.** Their pages count. The script now has no ties, and has not been run through since.

## Not tried

Restores, retention, native histograms, exports, network partitions, a failing Alertmanager, scrapes slower than 15 s, outages over 3 minutes, over 10,000 series, and heavy load.

The script of the first failure was later run once on 7ac009f1, and passed. The scripts are in `test/faults/paging/testdata/bucket`, and are run by hand.
