# Mistyped rules were dropped, and the install exited 0 (4.7)

**Found by** a model testing rules, and one testing hand-written files.

**How it showed.** A file in a folder that had lost its `groups:` line was skipped, and its firing alert was resolved. One of several
documents with `Groups:` was dropped with no word. A last line `for: 1h` with no indent was ignored, and the alert paged at once.

**Cause.** The importer looked for the shapes that it knew, and took all else for another program's settings. It checked a copy of each
group, and never the file around it.

**Fix.** It now notes each rule that it reads. Afterwards it searches the whole file, and each text in a ConfigMap, for a map with `expr`
beside `alert` or `record` that it did not read. With `--evaluate` that is an error with its line. So is an unknown key at any level above a group.

| Option | Why not |
|---|---|
| Give each file to Prometheus's parser | It refuses Kubernetes objects, Mimir's `namespace` and keys that hold anchors, which all installed before. |
| Refuse every unrelated file in a folder | Rule folders hold promtool's tests and kustomization files. |
| Name each known mistake | The three finds were three different mistakes. |

**Test.** `TestAMistypedRuleFileIsRefusedWithItsLine`, and `TestWhatOftenLiesBesideRulesIsNoMistake` for the other side.

**Cost.** With `--evaluate`, a folder that also has Helm values with rules in them is refused. Name the rule files, or move that one.
