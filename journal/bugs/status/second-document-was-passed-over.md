# A second YAML document was passed over (7.9)

**Found by** a model testing hand-written files, in an `--alerting-config`. A `--scrape-config` had the same fault.

**Cause.** Prometheus's loader reads only the first document.

**Fix.** Both files are refused, with the line. So are those under `scrape_config_files`.
An engine that refuses a job's discovery now says that it does not use `scrape_configs`.

**Tests.** `TestARefusedAlertingConfigNamesItsCause` and `TestJobsInASecondDocumentAreNotPassedOver`. Both failed before.
