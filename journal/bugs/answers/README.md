# Bugs: answers

Whatever an entry's title says, only the bugs in [the known issues](../../../docs/known-issues.md) are still open.

- [`absent` kept a label that Prometheus drops (3.16)](absent-kept-a-label.md)
- [Answers over a gap claimed a fresh `as_of` (bug 2.4)](as-of-over-a-gap.md)
- [The maximum of one series differed from its sum (13.7)](bug-rounding-parts-equal-sums.md)
- [A clock that was set right left stale panes fresh (17.8)](clock-set-back-left-stale-panes-fresh.md)
- [A damaged tile revived a stale graph (3.3)](damaged-tile-revived-a-stale-graph.md)
- [A read of a damaged tile went to raw, and not to the other copy (5.11)](damaged-tile-went-to-raw.md)
- [A drop-down lacked a value after `wait` (9.9)](drop-down-lacked-a-value-after-wait.md)
- [Refreshes went back once many panels had evicted their floors (3.14)](evicted-floors.md)
- [A chunk that could not be read gave 422 (12.5)](failed-chunk-read-is-a-422.md)
- [Instant requests of a planned query went to raw (5.10)](instant-binds-to-a-coarse-summary.md)
- [A kill in a checkpoint dropped all saved panes (5.11)](kill-in-a-checkpoint.md)
- [A label named `inf` kept a summary from being built (21.15)](label-named-inf.md)
- [The lag hid stale summaries (5.14)](lag-hides-stale-summaries.md)
- [Punctual hosts counted as behind (21.19)](late-progress-counts-a-punctual-host.md)
- [Metadata listed an old description first (9.12)](metadata-lists-an-old-description-first.md)
- [No series equalled its own maximum (3.4)](no-series-equalled-its-own-maximum.md)
- [One point has a graph refused while the store is down (21.1, open)](one-point-had-a-graph-refused-without-the-store.md)
- [A pattern on the metric's name counted every late host (3.13, in part)](pattern-counted-unrelated-hosts.md)
- [Graphs were refused once both holders had restarted in an outage (5.11)](restarted-holders-refused-graphs.md)
- [A subquery split a renamed series (3.11)](subquery-split-a-renamed-series.md)
- [The sign of zero, a window's fraction, and unsorted instants (3.12)](zeros-windows-and-order.md)
- [A filter showed a rounded difference, and sums that cancelled each other went by the last digit](bug-difference-was-rounded.md)
- [A query's error target was lost once its variable was filled in](bug-error-target-lost.md)
- [One value showed half of a late write](bug-half-a-write-in-one-value.md)
- [Summaries kept a pair of native histograms that Prometheus drops at a reset](bug-histogram-pair-dropped-at-a-reset.md)
- [Native histograms were read without their empty buckets](bug-histograms-without-empty-buckets.md)
- [A label whose name starts with `U__` had no values](bug-label-that-looks-escaped.md)
- [A fall in a sum's last digit was taken for a reset](bug-last-digit-taken-for-a-reset.md)
- [A memo of coarse panes served the live ones](bug-memo-of-coarse-panes.md)
- [An older copy of one tile was served as fresh](bug-older-tile-served-as-fresh.md)
- [U+FFFD in a matcher stalled a rollout, and in a host's name stopped a sender on Cortex](bug-replacement-character.md)
- [Summaries answered where Prometheus fails](bug-summaries-answer-where-prometheus-fails.md)
- [A sum whose terms cancel fell differently from summaries and from raw](bug-terms-that-cancel.md)
- [On a tie, agents evaluated differently from raw](bug-ties-differ-by-path.md)
- [Summaries counted samples that retention had deleted](bug-deleted-samples-in-summaries.md)
- [Four points of `increase` differed from a Prometheus server's, which was wrong](increase-through-the-collector.md)
- [Behind a proxy, a read that the store's death cut passed as whole](read-cut-behind-a-proxy.md)
- [An aggregator's wrong clock hid a dead host](bug-aggregators-clock-hides-dead-host.md)
- [A sender counted as behind after it had caught up through another agent](bug-backlog-outlived-its-end.md)
- [An engine's rounds waited for its checkpoint](bug-checkpoint-stalls-rounds.md)
- [A refresh went back to before a step that had once been asked for ahead of time](bug-floor-hidden-by-an-earlier-note.md)
- [Hosts that stayed late sent planned joins to raw](bug-late-hosts-sent-joins-to-raw.md)
- [`as_of` is off if most clocks are wrong alike](bug-most-clocks-wrong.md)
- [A graph across an offset went to raw after each repair](bug-offset-graph-raw-after-a-repair.md)
- [A query stayed off summaries long after its cause was gone](bug-query-stays-off-summaries.md)
- [Refreshes went back in time, and a ruler's markers landed late](bug-refreshes-go-back.md)
- [A ruler recorded points that lacked acknowledged samples](bug-ruler-missed-acknowledged-samples.md)
- [After an outage, one answer counted hosts that had long caught up](bug-sources-behind-from-another-round.md)
- [`sources_behind` was 0 for a sender with a backlog, and as a deputy took over](bug-sources-behind-reads-zero.md)
- [One viewer's fast clock sent a planned panel to raw for everyone](fast-clock-sent-a-panel-to-raw.md)
- [Planned answers from raw during a rollout](raw-answers-during-a-rollout.md)
- [A sum of one series, on a tie (27.1)](a-sum-of-one-series-on-a-tie.md)
- [An engine without rounds named no cut-off region (29.5)](an-engine-without-rounds-named-no-region.md)
- [A new aggregator counted too few silent sources (30.1)](a-new-aggregator-counted-too-few-silent-sources.md)
- [After an outage of the store, answers said that no host was behind (bug 33.3)](answers-after-an-outage-counted-no-host.md)
- [A dated answer takes a panel back in time (bug 33.6, open)](dated-answer-goes-back-in-time.md)
- [A graph of recorded series did not name a lost region (bug 33.15)](graph-of-recorded-series-named-no-lost-region.md)
- [A graph of "today" did not name a lost region (bug 33.2)](graph-of-today-named-no-lost-region.md)
