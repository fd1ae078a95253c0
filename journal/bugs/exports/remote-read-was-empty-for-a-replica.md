# Remote Read was empty for a Prometheus with `prometheus_replica` (7.4)

**Found by** a model comparing the code with Prometheus's source, and shown by one testing the clients.

**Cause.** Prometheus adds its external labels to a read as matchers. Agents take replica labels off, and reads knew only `__replica__`.

**Fix.** A read with an equality matcher on `prometheus_replica` also asks for that value of `__replica__`, and shows it under the
reader's name. It still asks as written too, since only agents know which labels they take off.

**Rejected.** Dropping the matcher would return other senders' series. Only renaming it would leave `__replica__` on the answer, and the
reader would count those series beside its own.

**What failed.** The first fix took any label with `replica` in its name. A model testing it showed that `lag{replica="0"}` then returned other series.

**Left.** Another replica label, or several at once, needs `filter_external_labels: false` in the reader.

**Tests.** `TestAPrometheusReadsBackWhatItsReplicaWrote` for engines, and `TestUsersSeeOneReplica` for raw nodes. Both failed before.
