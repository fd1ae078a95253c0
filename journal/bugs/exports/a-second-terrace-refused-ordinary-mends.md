# A second Terrace refused ordinary mends (32.16)

**Found by** a model that tested release 0.5.0.

**How it showed.** Twelve hosts came back one at a time. All 2,000 recorded points of one minute stayed low in the second Terrace, which then refused new series too.

**Cause.** Each mend of a point is one more draft. A source could have 8 for each series, and the rest got 400. The receiver's own drafts used up the same allowance.

**Fix.** Only an export's drafts use the allowance. One that is past it counts as an ordinary series, and like any series brings 8 more. So only a limit on series refuses a draft,
and the bound on a sender that passes for an export is still nine times its quota.

**Set aside.** Not counting replacements leaves no bound. A 503 would stop the export for up to an hour. Counting every draft past the eighth would make 60 mends cost 53 series, and not 7.

**Tests.** `TestAnExportsMendsAreRefusedOnlyAtALimitOnSeries`. `TestAnExportsDraftsOfOneSeriesAreBounded` now expects the bound of the team's quota.

**Cost.** A series that is mended very often counts as several at the receiver, for an hour. No format changes.
