package main

// logBugs each break one rule of the store's fenced log.
var logBugs = []bug{
	{"another's object passes for one's own repeated write", inLog("retry.go",
		"if !bytes.Equal(existing, object) {", "if bytes.Equal(existing, nil) {")},
	{"old claims are deleted", inLog("sweep.go",
		"append(due, expired...)", "append(append(due, expired...), claimKey(l.epoch-1), claimCopyKey(l.epoch-1))")},
	{"the look at the fence comes before the write", append(
		inLog("append.go", "		previous = b.last()\n", "		previous = b.last()\n		if l.barrier(l.ctx) != nil { return }\n"),
		inLog("append.go", "l.confirmLater(b)", "l.apply(&b.segment); l.acknowledge(b)")...)},
	{"two segments are written at once", inLog("append.go",
		"		previous = b.last()\n", `		previous = b.last()
		l.workers.Go(func() {
			if l.writeSegment(b, object) == nil { l.confirmLater(b) }
		})
		continue
`)},
	{"a read needs no look", inLog("fence.go", "err := l.barrier(ctx)", "err := l.Err()")},
	{"a read or a write shares a look that began before it", inLog("fence.go",
		"		for _, b := range current.batches {", `		later := l.closeRound()
		current.batches = append(current.batches, later.batches...)
		go func() { <-current.done; close(later.done) }()
		for _, b := range current.batches {`)},
	{"a look that fails passes", inLog("fence.go",
		"	_, err := read(ctx, l.objects, claim)\n	if errors.Is(err, bucket.ErrNotFound) {",
		"	_, err := bucket.ReadAll(ctx, l.objects, claim)\n	if err != nil {")},
	{"a new owner lists before its claim", append(
		inLog("claim.go", "won.segments, err = listSegments(ctx, s.logBucket(log))", ""),
		inLog("claim.go", "won.epoch++", "won.epoch++; listed, failure := listSegments(ctx, objects); if failure != nil { return nil, failure }; won.segments = listed")...)},
	{"a segment that lands after a takeover counts", inLog("manifest.go",
		"n.Number < m.Epochs[index+1].ID.Seq", "true")},
	{"a manifest counts before it has passed the fence", inLog("checkpoint.go",
		"err = l.awaitLook(ctx, func(round *fenceRound) { round.hasManifest = true })", "")},
	{"an owner deletes its successor's objects", inLog("sweep.go", "!ok || n.Epoch > l.epoch", "!ok")},
	{"an owner deletes a folder that is being filled", inLog("sweep.go", "current.open[folder] = true", "_ = folder")},
	{"a checkpoint within a segment frees all of it", inLog("history.go", "m.Resume = holder.first", "")},
	{"a lost segment passes for the end of the log", inLog("log.go", `if gap == nil && replayed.damage != "" {`, "if false {")},
	{"a replay skips a lost segment", inLog("replay.go",
		"		r.damage = r.checkFollows(next)\n", "		if next.err != nil { r.damage = r.checkFollows(next) }\n")},
	{"a position is judged by its number", inLog("history.go",
		"	epoch := m.epochIndex(p.Seq)\n", "	epoch := m.epochIndex(p.Seq)\n	return Contained, nil\n")},
	{"a lacking position makes no gap", inLog("history.go", "if verdict != Lacking {", "if verdict != 0 {")},
	{"an owner goes on after a restore", inLog("fence.go", "return l.store.CheckUnchanged(ctx)", "return nil")},
	{"a restore makes no gap", inLog("restore.go", "m.nextEpoch(m.Name.Epoch+1, gap))", "m.nextEpoch(m.Name.Epoch+1, nil)); _ = gap")},
	{"a backup's pin holds nothing back", inLog("sweep.go", "due = nil", "")},
}

// rareLogBugs are named for the scripted test that must catch them.
var rareLogBugs = []bug{
	{"TestACheckpointThatArrivesJustBeforeATakeoverLosesNothing", inLog("sweep.go", "l.manifestInDoubt || ", "")},
	{"TestARestoresGapCoversWhatAFailedTakeoverLeftOut", inLog("gap.go", "From:    math.MinInt64,", "From:    written,")},
	{"TestOfTwoClaimsByOneNameOneWins", inLog("claim.go",
		"create(bucket.WithReserve(ctx), objects, claimKey(won.epoch)", "bucket.PutBytes(ctx, objects, claimKey(won.epoch)")},
	{"TestALongListingIsNotSilent", inLog("claim.go", "func() bool { return true }", "func() bool { return false }")},
	{"TestAListingThatSkipsASegmentIsNoGap", inLog("segment.go",
		"	end := first[len(first)-1].name\n", "	end := first[len(first)-1].name\n	second = first\n")},
	{"TestAFormerOwnerDoesNotCallItsSuccessorsPositionLacking", inLog("history.go", "err = l.barrier(ctx)", "")},
	{"TestAPausedOwnerIsFencedThoughItsSuccessorsClaimIsLost", inLog("fence.go", "if newest.Epoch > l.epoch {", "if newest.Epoch < 0 {")},
	{"TestADroppedFolderOutlastsARunningRead", inLog("sweep.go", "update(data, l.options.DeleteAfter)", "update(data, 0)")},
	{"TestABackupWithoutAPinDoesNotTakeATrimForTheEndOfTheLog", inLog("backup.go", "if newest == m.Name {", "if newest == newest {")},
	{"TestABackupWithoutAPinDoesNotTakeADeletionForDamage", inLog("backup.go", "if len(keys) == 0 {", "if true {")},
	{"TestARestoreNeverTakesAPrefixThatHasHadAnOwner", inLog("restore.go", "len(manifests) == 0", "len(manifests) >= 0")},
}
