#!/usr/bin/env bash
# Times the fleet's dashboard while 500 teams have 20 rules each, at an interval of a minute.
# Usage: rules.sh BINARIES --evaluate|--no-evaluate. The rules are planned either way.
set -euo pipefail
bin=$1 mode=$2 hosts=${HOSTS:-100} rate=${RATE:-300} dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT

rules_of() {
  local own="service=\"$1\"" window
  echo "groups: [{name: $1, labels: {team: $1}, rules: ["
  for window in 1m 5m 1h; do
    local all="sum(rate(http_requests_total{$own}[$window]))"
    local failed="sum(rate(http_requests_total{$own,code=~\"5..\"}[$window]))"
    local buckets="sum by (le) (rate(http_request_duration_seconds_bucket{$own}[$window]))"
    echo "{record: 'team:requests:rate$window', expr: '$all'}, {record: 'team:errors:ratio$window', expr: '$failed / $all'},"
    echo "{record: 'team:latency:p50_$window', expr: 'histogram_quantile(0.5, $buckets)'},"
    echo "{record: 'team:latency:p99_$window', expr: 'histogram_quantile(0.99, $buckets)'},"
    echo "{alert: Errors$window, expr: '$failed / $all > 0.02', for: 5m}, {alert: Slow$window, expr: 'histogram_quantile(0.99, $buckets) > 1', for: 5m},"
  done
  echo "{alert: Burn, expr: 'team:errors:ratio5m{team=\"$1\"} > 0.01 and team:errors:ratio1h{team=\"$1\"} > 0.01'},"
  echo "{alert: Idle, expr: 'team:requests:rate5m{team=\"$1\"} == 0'}]}]"
}

rule_counts() {
  for engine in $engines; do curl -sS "$engine/metrics"; done |
    awk '/^terrace_rule.*_total|^process_cpu/ {n[$1] += $2} END {for (name in n) print name, n[name]}' | sort
}

"$bin/terrace-fleet" queries >"$dir/queries.yaml"
"$bin/terrace" up --data "$dir/data" --agents 10 --queries "$dir/queries.yaml" >/dev/null &
endpoints=$dir/data/endpoints.json
until [ -s "$endpoints" ]; do kill -0 $!; sleep 0.2; done
engines=$(tr -d ' \n' <"$endpoints" | sed 's/.*"query":\[\([^]]*\)\].*/\1/; s/[",]/ /g')
read -r url _ <<<"$engines"
"$bin/terrace-fleet" write --endpoints "$endpoints" --hosts-to "$hosts" --even --history 10m --duration 10m --record "$dir/record" >/dev/null &
sleep 4

mkdir "$dir/rules"
for service in $(curl -sS "$url/api/v1/label/service/values?source=store" | sed 's/.*"data":\[\([^]]*\)\].*/\1/; s/[",]/ /g'); do
  rules_of "$service" >"$dir/rules/$service.yaml"
done
"$bin/terrace" plan install --url "$url" --owner teams "$mode" "$dir/rules" >/dev/null
"$bin/terrace" wait --url "$url"
sleep 8 # New groups are all evaluated at once.

rule_counts >"$dir/before"
"$bin/terrace-fleet" query --endpoints "$endpoints" --rate "$rate" --duration "${DURATION:-30s}" --longest 1h --keep 1 --log "$dir/answers"
rule_counts | join "$dir/before" - -a 2 -e 0 -o 0,1.2,2.2 | awk '{print $1, $3 - $2}'
