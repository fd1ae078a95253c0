# Bugs: HA pairs

Whatever an entry's title says, only the bugs in [the known issues](../../../docs/known-issues.md) are still open.

- [Replicas that agree got holes and doubles (3.5, 3.6, parts of 3.8 and 3.9)](breaks-by-period.md)
- [A pair's buckets and `_count` can be of different replicas (20.8, open)](bug-buckets-part-from-their-count.md)
- [An import doubled a pair's slow series (18.4)](bug-import-doubles-a-slow-pair.md)
- [A late queue hides a pair's new label (3.6, open)](bug-late-queue-hides-a-new-label.md)
- [A late queue gave a histogram two replicas' buckets (3.8, most of 3.5)](bug-late-queue-tears-a-histogram.md)
- [A pair's changed label counted twice (3.9)](bug-pair-counts-a-label-twice.md)
- [A pair held a gauge's spike, and let a recorded counter fall (3.7)](bug-pair-holds-the-wrong-values.md)
- [A dead leader's part of a scrape tore a histogram (14.6)](bug-part-scrape-before-a-new-heir.md)
- [Summaries kept 0.4.0's rules for pairs after an upgrade (19.1, 19.3)](bug-upgrade-keeps-old-panes-of-pairs.md)
- [A follower's reload ended the leader's series (3.1)](followers-reload.md)
- [A change of leader doubled or lost a scrape (3.2)](handover-by-series.md)
- [After a repair and a resend, a pair showed the wrong replica (bug 2.7)](resend-restores-beats.md)
- [A planned query with no metric's name counted the beats of pairs (bug 33.1)](planned-counts-included-beats.md)
- [Summaries kept a value that the store had refused (bug 33.4)](summaries-kept-a-refused-value.md)
