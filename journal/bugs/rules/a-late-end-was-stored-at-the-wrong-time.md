# A late end was stored at the wrong time for a moment

**Found by** seed 730093 of `TestRulesEqualPrometheusOnTheFinalSamples`, which failed in about one process of 16. An earlier run of the same 500 seeds had passed it.

**How it showed.** After all engines had been down for seven minutes, `ALERTS_FOR_STATE` lacked an incident of those minutes. One that had ended by then would not have paged.

**Cause.** An alert had ended in the outage. The first evaluation afterwards wrote its stale marker at the evaluation's own time, and a second write then moved it to the true end.
Another engine took the group over between the two. It read the marker as the alert's last change, and no time before a last change is judged again.
The senders' backlogs then showed a new incident in those times. A crash or a failed write between the two did the same.

We logged each evaluation's paths until a process failed. The last change was 435 s later there than in a process that passed.

**Fix.** An evaluation does not end the stored state of an alert that ended earlier. Only the write of its history does.
Until then the store has the alert as active, which the next engine already knew how to put right.

**Test.** `TestAnIncidentAfterAnEndThatWasNotStoredPages`, in which the second page was lost.
