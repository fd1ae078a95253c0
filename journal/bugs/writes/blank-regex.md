# A blank `regex:` dropped every sample (1.7)

**Found by** a model testing the clients. A rule that keeps 6 of 6 series in Prometheus kept none, and writes got 204.

**Cause.** Version 3 of the YAML library leaves a default in place for a null, so the regex was `(.*)`. Prometheus uses version 2, which clears it. `replacement` and `separator` have defaults too.

**Fix.** The rules are decoded by Prometheus's library. Terrace's own reader still checks the file's encoding and outline, for its messages and to refuse a second document.
The scrape and alerting files already go through Prometheus's loader.

**Test.** `TestBlankValuesOfARuleMeanWhatTheyDoInPrometheus` compares five keys and four blanks with that loader, and failed before. blank-regex-drops-every-sample.py passes, with its control.
