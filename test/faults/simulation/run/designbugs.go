package main

// designBugs are simpler designs that look right. Each is named for the story that breaks it.
// ../README.md lists them by subject.
var designBugs = []bug{
	// An agent takes its own first write for the source's.
	{"TestAnEmptyAgentDoesNotPassForImportedHistory", inAgent("holding.go",
		"	if len(h.ahead) == maxAhead {\n", "	if h.Whole.IsZero() { h.Whole = receipt.Previous }\n	if len(h.ahead) == maxAhead {\n")},

	// An agent sends again only samples that are about as new as the lost record.
	{"TestAnAgentMendsWhatOnlyItHas/a_late_sample", inAgent("holding.go",
		"h.Owed = h.Owed.Union(e.Spans)", "h.Owed = h.Owed.Union(e.Spans.Intersect(pane.Spans{{From: e.Position.Time - 30_000, To: endOfTime}}))")},
	// A copy has one position, up to which it is whole.
	{"TestAnAgentMendsWhatOnlyItHas/after_a_ruler's_write", inAgent("copy.go", "a.holdings.addEntry(h, receipt.Position, spans, confirmed)",
		"if receipt.Previous == h.Whole { a.holdings.addEntry(h, receipt.Position, spans, confirmed) } else { a.holdings.addEntry(h, h.Whole, spans, confirmed) }")},
	// What was mended has no entry in the journal.
	{"TestAnAgentMendsWhatOnlyItHas/twice", inAgent("resend.go", "stats[receipt.Source].spans(), confirmed)", "stats[receipt.Source].spans()[:0], confirmed)")},

	// An engine keeps only its cursors.
	{"TestAPaneGoesWithAPositionBeyondItsCursor/from_an_agent", inCollector("lane.go", "l.trackPositions(reflects...)", "")},
	// An aggregator forgets where a stand-in has read.
	{"TestAPaneGoesWithAPositionBeyondItsCursor/from_a_stand-in", inAggregator("standin.go", "s.history.addUnconfirmed(view.Position)", "")},
	// An agent's position is compared with the cursor by number.
	{"TestAnAgentThatIsAheadOfTheLogGivesNoPanes", inAggregator("confirm.go",
		"if c.Whole != asked.sources[i].Newest || c.Newest != c.Whole {", "if c.Whole.Seq < asked.sources[i].Newest.Seq {")},
	// A merge of history leaves its shard with copies that nobody has confirmed.
	{"TestAnAgentThatIsAheadOfTheLogGivesNoPanes", inAggregator("confirm.go", "asked.place.stepAside(bytes)", "if bytes >= 0 { return nil, nil }")},
	// An engine takes new cursors, and keeps its panes.
	{"TestPanesGoWithTheirCursor", inCollector("collector.go", "c.dropPanes(err)", "c.update(func() { c.shards, c.reflected, c.begun = map[int]*shard{}, nil, false })")},

	// Retention reaches no pane.
	{"TestSummariesForgetWhatRetentionHasDeleted", []edit{{
		"internal/protocol/pull/swath.go", "from := max(b.Through-s.History, b.ForgottenBefore+s.Reach)", "from := b.Through - s.History",
	}}},

	// A drill keeps the store's id.
	{"TestAnAgentPoursNothingIntoAnotherStore/while_it_runs", inLog("restore.go", "if !options.Drill {", "if true {")},

	// Each lacking position makes a gap.
	{"TestALostEpochIsOneGapThatHoldsNothingUp", inLog("gap.go", "return g.Cause == LostEpoch &&", "return false &&")},
	// A gap covers the times at which the lost records were written.
	{"TestALostEpochIsOneGapThatHoldsNothingUp", inLog("gap.go", "From:    math.MinInt64,", "From:    min(written, now),")},

	// A watcher counts silence while its own requests to the bucket fail.
	{"TestLogsStayWithOwnersThatOnlySeemDead/the_bucket_stalls_while", append(
		inStore("takeover.go", "			silentFor = 0\n			continue\n", "			status = first\n"),
		inStore("takeover.go", "min(time.Since(began), mostPerRound)", "time.Since(began)")...)},

	// A replica's write touches only its own metrics.
	{"TestALateBatchOfAReplicaRepairsOtherMetrics", inSamples("header/header.go", "h.Written.Merge(pane.Change{Spans: h.Revised})", "h.Written")},

	// Queries on raw samples do not give way to live panes, or to the writes behind them.
	{"TestLagReturnsToNormalUnderSteadyQueries", append(
		in("execution/query")("late.go", "return !r.Punctual && r.readsLateSummary()", "return false"),
		in("execution/query")("late.go", "return !r.Punctual || r.Deferrable", "return false")...)},

	// A shard has no aggregator until the catalog places it.
	{"TestHostsOfEveryLogAndANewRegionNeedNoController", in("protocol/pull")("router.go", "	return slices.Concat(r.catalog().Aggregators(shard, region), r.dealt(shard, anywhere))",
		"	placed, _ := r.catalog().Shard(shard)\n	return append(placed.Aggregators, \"nobody\")")},

	// An agent may read any source.
	{"TestAnAgentsKeyOpensOnlyItsOwnSources", inStore("rights.go", "!snapshot.HasWritten(caller.ID, source)", "false")},
	// A writer says who it is.
	{"TestAnAgentsKeyOpensOnlyItsOwnSources", inStore("rights.go", "ID: request.Writer.ID}", "ID: caller.ID}")},

	// A generation is known by its number.
	{"TestAGenerationsNumberIsUsedTwice/an_agent", inAgent("plans.go", "g != nil && g.plan.ID == id {", "g != nil {")},
	// A gap in the catalog leaves no trace there.
	{"TestALostPlanIsNamedAndCanBeRolledBack", inController("rules/void.go", "c.head.LastGeneration = max(c.head.LastGeneration, number)", "")},
	// A fold empties the small plan.
	{"TestAQueryThatIsEditedDuringAFoldIsNeverLeftToRaw", inController("rules/generations.go", "	c.markPartial(g.Track, number, before)\n",
		"	c.markPartial(g.Track, number, before)\n	if g.Track == plan.Large { c.Vacate(plan.Small) }\n")},
	// A query leaves the small plan once a fold has it.
	{"TestAQueryThatIsEditedDuringAFoldIsNeverLeftToRaw", inController("rules/tracks.go", "r.whole.has(need) && r.active.has(need) && ", "")},
	// Each install aborts the staged generation.
	{"TestWaitReturnsWhileEditsComeFasterThanTheyAreBuilt", inController("fold.go", ", !state.MayStageSmall():", ":")},
	// Only the leader's own successor may lead.
	{"TestEitherControllerCanBeLost", inController("leader.go", ", silent >= patience:", ", silent < 0:")},

	// A source that has another writer is left to a stand-in.
	{"TestARulerThatWritesEveryHostCostsNoStandIn", inAgent("available.go", "		case behind:\n", `		case behind:
			g.declined = append(g.declined, asked.Source)
			continue
		case false:
`)},
	// A source is held until its record is durable.
	{"TestManyWritersOfOneSourceShareObjects", inSamples("append.go", "	a.catchUp(v, r)\n", `	defer func() {
		for _, queued := range p.records {
			_, _ = queued.pending.Wait(ctx)
		}
	}()
	a.catchUp(v, r)
`)},
}
