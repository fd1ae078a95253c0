package main

import "slices"

type bug struct {
	name  string
	edits []edit
}

func in(folder string) func(file, old, new string) []edit {
	return func(file, old, new string) []edit { return []edit{{"internal/" + folder + "/" + file, old, new}} }
}

var (
	inAgent      = in("role/agent")
	inAggregator = in("role/aggregator")
	inCollector  = in("role/engine/collector")
	inController = in("role/controller")
	inStore      = in("role/store")
	inSamples    = in("storage/samplelog")
	inLog        = in("storage/objectlog")
)

const gatherChild = "children = append(children, pull.Child{Fetch: s.cachedFetchOf(c, selected, agents, places), Wants: asked})"

// bugs are the mistakes that the protocol exists to prevent. Each shows only under some fault.
var bugs = []bug{
	{"during a rollout, an agent's panes of the old generation pass for the new", inAggregator("contributor.go",
		"	peer, request := asked.agent.peer(), asked.request(p, wants)\n	reply, err := pull.AgentPanes.Call(ctx, s.agents, peer, request)\n", `
	peer, request := asked.agent.peer(), asked.request(p, slices.Clone(wants))
	old := s.follower.State().Plans[p.Generation-1]
	alike := func(w pull.Want) bool {
		return old != nil && w.Key.Summary < len(old.Summaries) && old.Summaries[w.Key.Summary].Kind == p.Summary(w.Key).Kind
	}
	if !slices.ContainsFunc(wants, func(w pull.Want) bool { return !alike(w) }) {
		request.PlanID = old.ID
		for i := range wants {
			request.Wants[i].Key.Generation--
		}
	}
	reply, err := pull.AgentPanes.Call(ctx, s.agents, peer, request)
	for i, result := range reply.Results {
		for _, b := range result.Blocks {
			b.Key = wants[i].Key
		}
	}
	request = asked.request(p, wants)
`)},
	{"a late agent's pane is counted twice", inAggregator("cohort.go", gatherChild,
		gatherChild+"; if c.agent != nil && c.agent.isSilent() { "+gatherChild+" }")},
	{"a late agent is left out", inAggregator("cohort.go", gatherChild, "if c.agent == nil || !c.agent.isSilent() { "+gatherChild+" }")},
	{"a repaired pane is taken to be saved", []edit{{
		"internal/storage/columns/tile.go", "			l = l[1:]", "			out[len(out)-1].saved, l = l[0].saved, l[1:]",
	}}},
	{"a rendered result outlives a repair of its panes", []edit{{
		"internal/execution/query/resultcache.go", " && slices.Equal(held.revisions, want.revisions) {", " {",
	}}},
	{"a write is acknowledged before the raw store has it", inAgent("write.go", "	case appendErr != nil:\n", "	case false:\n")},
	{"a late sample's repair is skipped", []edit{{
		"internal/role/engine/collector/round.go", "l.markStale(changed, c.asOf)",
		"l.markStale(pane.OfAll(changed.Times().Intersect(pane.Spans{{From: c.through - 200_000, To: math.MaxInt64 / 2}})...), c.asOf)",
	}}},
	{"a merger keeps panes past the floors that it merged them at", []edit{{
		"internal/protocol/pull/cachemerge.go", "return sameView && merged.Stamp.Revision >= asked.Since ||", "return sameView ||",
	}}},
	{"a refresh keeps panes that a late sample has changed", []edit{{
		"internal/execution/query/raw/refresh.go", "		touched <- times\n", "		touched <- times[:0]\n",
	}}},
	{"an agent passes over records that others wrote", inAgent("holding.go", "h.markIncomplete(next.Written.Times())", "")},
	{"an answer from summaries does not warn of a gap", inCollector("heads.go", "gaps = append(gaps, query.Gap{Gap: gap})", "_ = gap")},
	{"an agent mends nothing", inAgent("holding.go", "h.Owed = h.Owed.Union(e.Spans)", "")},
	{"a new shard has changed nothing", inCollector("round.go", "	if c.begun {\n		return &", "	if false {\n		return &")},
}

// rareBugs took hundreds or thousands of seeds to show. Each is named for the scripted test that must catch it.
var rareBugs = []bug{
	{"TestPartitionsOnFourEnginesSurviveFaults", missingPartition},
	{"TestALostPartitionTakesOnlyItsOwnServices", missingPartition},
	{"TestAValueFromSeveralEnginesHasNoHalfOfAWrite", []edit{{
		"internal/execution/query/opened.go", "l.exclude(pane.Torn(l.coverage, l.coverage))", "",
	}}},
	{"TestACopyWaitsForItsSourceToHearOfARepair", copyFromBehind},
	{"TestARepairOvertakesACopy", []edit{{
		"internal/role/engine/collector/ledger.go", "		part.invalidated = addRun(part.invalidated, run.Spans.Intersect(pane.Spans{span}), run.AsOf)\n", "		_ = run\n",
	}}},
	{"TestASourceRestartsFromAnOldDiskInMidCopy", []edit{{
		"internal/role/engine/collector/export.go", "if !sameEra {", "if !sameEra && false {",
	}}},
	{"TestAnOldHolderStaysUntilTheNewOneIsReady", []edit{{
		"internal/role/controller/rules/placement.go", "ready[holder{id, s.Key}] = s.Ready", "ready[holder{id, s.Key}] = true",
	}}},
	{"TestEnginesComeAndGoUnderLateWrites", copyFromBehind},
	{"TestAMergerWhoseCatalogLagsMergesANewShard", []edit{{
		"internal/role/aggregator/regions.go", "		missing.Wants = wants\n",
		"		missing.Wants, missing.Floors = wants, request.Floors[:min(len(request.Floors), len(a.follower.Catalog().Shards))]\n",
	}}},
	{"TestARootServesNoMergeThatALateWriteHasTouched", []edit{{
		"internal/protocol/pull/cachemerge.go", "		c.cut(want.slotIn(p), span, nil)\n", "		_ = span\n",
	}}},
	{"TestAMergerKeepsNothingPastItsFloors", []edit{{
		"internal/protocol/pull/regions.go", "if touches(news.Changed, p, wants) {", "if false {",
	}}},
	{"TestALateHostCostsOnlyItsOwnShard/after_an_unseen_write", []edit{{
		"internal/role/aggregator/archiving.go", "s.archive.advanceCursor(sh, reply.Cursor, reply.Changed,", "s.archive.advanceCursor(sh, reply.Cursor, nil,",
	}}},
	{"TestALateHostCostsOnlyItsOwnShard/after_a_restart", []edit{{
		"internal/role/aggregator/archiving.go", "s.archive.advanceCursor(sh, s.table.cursor, changed,", "s.archive.advanceCursor(sh, s.table.cursor, nil,",
	}}},
	{"TestAQueryFindsAWriteThatNoRoundHasSeen/new_writer", queryAtOldCut},
	{"TestAQueryFindsAWriteThatNoRoundHasSeen/dormant_writer", queryAtOldCut},
	{"TestAQueryFindsAWriteThatNoRoundHasSeen/silent_host", queryAtOldCut},
	{"TestADormantWriterWakes", inAgent("holding.go", "h.markIncomplete(next.Written.Times())", "")},
	{"TestALongerPlanServesARetiredSourcesTime", inAggregator("assignment.go", "!times.Hull().Intersect(src.span).Empty()",
		"!times.Hull().Intersect(src.span).Empty() && src.span.To > s.now().UnixMilli()-51*3_600_000")},
	{"TestAnAgentIsAskedBeforeItHearsOfItsOwnWrite", slices.Concat(
		inAgent("available.go", "behind := held.Whole.Seq < asked.Newest.Seq ||", "behind :="),
		inAggregator("confirm.go", "if c.Whole != asked.sources[i].Newest || c.Newest != c.Whole {", "if i < 0 {"))},
	{"TestAHostThatGainsAMetricIsInItsPanes/late", inAggregator("sourcetable.go", "if len(c.metrics) != before {", "if before < 0 {")},
	{"TestARoundShowsTheStoreWhatAReadHasSeen", inCollector("positions.go", "	c.trackLastReads()\n", "")},
	{"TestAnEngineForgetsThatAPeerWasSilent", []edit{{
		"internal/platform/wire/watch.go", "> forgetAfter {", "> 1000*forgetAfter {",
	}}},
	{"TestASlowReplyDoesNotConfirmAWrongClock", []edit{{
		"internal/role/engine/clock/clock.go", "return c.Now().Sub(sent) <= Slack", "return true",
	}}},
	{"TestAQueryOutlastsTheCorrectionOfItsClock", []edit{{
		"internal/execution/query/answerer.go", "if e.CheckClock != nil {", "if false {",
	}}},
	{"TestAnEngineStatesAPeersFreshnessByItsOwnClock/forwarded", []edit{{
		"internal/role/engine/forward.go", "asOf := r.AsOf - ahead", "asOf := r.AsOf - 0*ahead",
	}}},
	{"TestAnEngineStatesAPeersFreshnessByItsOwnClock/read", []edit{{
		"internal/role/engine/view.go", "coverage.Runs[i].AsOf -= v.ahead", "_ = i",
	}}},
	{"TestAHolderIsLostInMidAnswer/crash", []edit{{
		"internal/execution/query/parts.go", "part.worst += rounded * (1 + part.worst)", "_ = rounded",
	}}},
	{"TestAHolderIsLostInMidAnswer/pause", []edit{{
		"internal/role/engine/hedge.go", "next = time.After(h.after)\n				if h.timeout > 0 {", "next = nil\n				if h.timeout > 0 {",
	}}},
	{"TestAHolderIsLostInMidAnswer/neither", []edit{{
		"internal/execution/query/render/chunk.go", "sha256.Sum256(c.text)", "sha256.Sum256(c.text[:min(len(c.text), 20)])",
	}}},
	{"TestNoAnswerShowsHalfAWrite/planned_apart", []edit{{
		"internal/execution/query/opened.go", "	excludeTorn(leaves)\n", "",
	}}},
	{"TestNoAnswerShowsHalfAWrite/across_an_offset", []edit{{
		"internal/execution/query/torn.go", "if eval.ShiftedApart(", "if false && eval.ShiftedApart(",
	}}},
	{"TestNoAnswerShowsHalfAWrite/across_parts", []edit{{
		"internal/execution/query/torn.go", "return p != nil && p.JoinsParts", "return false",
	}}},
	{"TestNoAnswerShowsHalfAWrite/buckets_in_parts", []edit{{
		"internal/model/summary/partition.go", "	switch {\n	case s.SplitBy != \"\":", "	switch {\n	case true:\n		return s.PartitionOf([]byte(k))\n	case s.SplitBy != \"\":",
	}}},
	{"TestNoAnswerShowsHalfAWrite/two_summaries_in_parts", []edit{{
		"internal/role/engine/collector/partitions.go", "range l.callsFor(wants, sizes) {", "range slices.Collect(slices.Chunk(slices.Concat(l.callsFor(wants, sizes)...), 1)) {",
	}}},
	{"TestALateHostLeavesAPlannedOffsetOnSummaries", []edit{{
		"internal/planning/planner/demand.go", "o.drawback = lateRaw", "o.drawback = none",
	}}},
	{"TestALateHostLeavesAGraphOfTheTopSeriesOnSummaries", []edit{{
		"internal/execution/query/eval/query.go", "a.Ranks == b.Ranks && ", "",
	}}},
	{"TestALateHostLeavesOffsetsOnSummaries", []edit{{
		"internal/role/engine/collector/confirm.go", "if h.confirmed == nil {", "if true {",
	}}},
	{"TestNoAnswerShowsHalfAWrite/on_another_engine", []edit{{
		"internal/role/engine/view.go", "if v.pinned && reply.Landed >= v.held.Clock {", "if false {",
	}}},
	{"TestDayGraphsServeBeforeTheFinerStepsAreBuilt", []edit{{
		"internal/role/engine/collector/ledger.go", "minutes := coarseMinutes(touched)", "minutes := coarseMinutes(nil)",
	}}},
}

// missingPartition has a partition that no holder answers for pass for an empty one.
var missingPartition = []edit{{
	"internal/role/engine/view.go", "	if i := slices.Index(views, nil); i >= 0 {", `
	for i, s := range summaries {
		if views[i] == nil && s.Key.Partition != 0 {
			views[i] = nothing{e.clock.Now().UnixMilli()}
		}
	}
	if i := slices.Index(views, nil); i >= 0 {`,
}, {
	"internal/role/engine/view.go", "type remoteView struct {", `
type nothing struct{ now int64 }

func (nothing) Gaps() []query.Gap { return nil }

func (n nothing) Coverage() pane.Coverage {
	return pane.Coverage{Runs: []pane.Run{{Spans: pane.Spans{{To: n.now}}, AsOf: n.now}}}
}

func (nothing) Read(_ context.Context, _ plan.Read, times []int64) (*table.Table, error) {
	return &table.Table{Times: times, Values: make([][]float64, len(times))}, nil
}

type remoteView struct {`,
}}

// copyFromBehind has the source of a copy pass for up to date, though it has had no round since it was asked.
var copyFromBehind = inCollector("export.go", "return c.completed > before", "return c.completed >= before")

// queryAtOldCut has a query go by the headers that the last round read.
var queryAtOldCut = inAggregator("query.go", "err := s.advance(ctx, *floor.Cursor)", "err := s.load(ctx, *floor.Cursor)")
