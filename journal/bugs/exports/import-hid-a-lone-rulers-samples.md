# An import hid a lone ruler's samples (31.5)

**Found by** a model that tested the operator's tools. After an import from Mimir, answers showed 68 of 92 acknowledged samples, and a five-minute alert was gone.

**Cause.** Every series of a pair's target became a copy of the replica `~import`, also those of a ruler with the same `job` and `instance`.
A follower's own series is hidden for its first minutes, and a copy hid the samples with no replica label beside it.

**Fix.** An import names the replica only for the series that a replica has sent. For what 0.5.0 has stored, a read no longer lets `~import` hide samples with no replica label, and shows all its samples where no other replica has the series.

**Options.** The study's fix, in the import alone, leaves the hidden series hidden. The fix in the read alone lets a ruler's rounds count towards the lead.
Hiding imported samples beside plain ones would make a read depend on plain samples before its span, which it does not select. So if two senders gave one series at different times, both show, as after any import.

**Test.** `TestAnImportHidesNoSampleOfALoneRulerThatHasAPairsTarget`, for a new import and for one as 0.5.0 stored it.

**Cost.** An import first reads the labels of all replicas' series, and keeps 8 bytes of each. Summaries that were built while samples were hidden keep that until they are rebuilt.
