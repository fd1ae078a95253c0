# An engine that was downgraded after the aggregators' upgrade built no summaries

**Found by** the independent check of the operator's tools, as a lead.

**How it showed.** After a whole upgrade, an engine back on 3e0808c said "block has format version 4, and this build reads 1 to 3", and `terrace wait` timed out. The manual said that such an engine builds its summaries again.

**Cause.** A reader must be at least as new as what it reads, which is why engines are upgraded before aggregators. Under load, all four engines were downgraded before that step, and served the plan again.

**Not changed.** Aggregators could encode version 3 for such an engine only by dropping the flags that keep wrong panes from being served. The manual now says up to which step there is a way back.

**Test.** `test/known/nodes/downgraded-engine-builds-no-summaries.py`, expected to fail. It installs a plan after the downgrade: without that, the engine went on serving the old one.
