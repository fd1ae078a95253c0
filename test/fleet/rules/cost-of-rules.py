#!/usr/bin/env python3
"""Measures 5,000 recording rules on 250 full hosts, of which 1% are always 30 to 120 s late.

    cost-of-rules.py BIN DIR

BIN has terrace and terrace-fleet. The first run in a DIR installs the rules, and takes about 10 minutes. A later run there is the return
from an outage of every node: the hosts send all that they have scraped since. Each prints a line a minute, and at the end how many
recorded points differ from the same expression on the raw store. Flags after DIR go to terrace up.
"""
import json, os, re, signal, subprocess, sys, time, urllib.parse, urllib.request

BIN, DIR, FLAGS = sys.argv[1], sys.argv[2], sys.argv[3:]
HOSTS, SERVICES, AGENTS = 250, int(os.environ.get('SERVICES', 500)), 10
MINUTES = int(os.environ.get('MINUTES', 7))
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def rules_of(service):
    """Summaries serve all but the last two, of which one reads recorded series and the other the hosts' own samples.
    The share depends on every host, so that the late ones change some point of each group."""
    s = f'service="{service}"'
    return {
        'requests': f'sum(rate(http_requests_total{{{s}}}[5m]))',
        'errors': f'sum(rate(http_requests_total{{{s},code=~"5.."}}[5m]))',
        'by_code': f'sum by (code) (rate(http_requests_total{{{s}}}[5m]))',
        'p99': f'histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket{{{s}}}[5m])))',
        'rpc': f'histogram_count(sum(rate(rpc_duration_seconds{{{s}}}[5m])))',
        'share': f'sum(rate(http_requests_total{{{s}}}[5m])) / sum(rate(http_requests_total[5m]))',
        'queue': f'avg(queue_depth{{{s}}})',
        'memory': f'max(process_resident_memory_bytes{{{s}}})',
        'ratio': f'service:errors{{{s}}} / service:requests{{{s}}}',
        'busy': f'count(rate(http_requests_total{{{s}}}[5m]) > scalar(avg(rate(http_requests_total{{{s}}}[5m]))))',
    }


def services_of(endpoints):
    return json.loads(get(endpoints['raw_query'] + '/api/v1/label/service/values'))['data'][:SERVICES]


def write_rules(folder, services):
    os.makedirs(folder)
    for service in services:
        rules = [{'record': f'service:{name}', 'expr': expr, 'labels': {'service': service}} for name, expr in rules_of(service).items()]
        with open(f'{folder}/{service}.yaml', 'w') as f:
            json.dump({'groups': [{'name': service, 'interval': '1m', 'rules': rules}]}, f)


def get(url, **params):
    with opener.open(url + '?' + urllib.parse.urlencode(params), timeout=120) as reply:
        return reply.read().decode()


def counters(endpoints):
    """Returns the processor seconds of each role, and the engines' counts of rules' work."""
    total = {}
    for p in endpoints['processes']:
        ticks = sum(map(int, open(f'/proc/{p["pid"]}/stat').read().split()[13:15]))
        total[p['role']] = total.get(p['role'], 0) + ticks / os.sysconf('SC_CLK_TCK')
    for engine in endpoints['query']:
        for name, value in re.findall(r'^terrace_rule_(\w+_total\S*) (\S+)$', get(engine + '/metrics'), re.M):
            name = re.sub(r'_total|{source=|["}]', lambda m: ' ' * (m[0] == '{source='), name)
            total[name] = total.get(name, 0) + float(value)
    return total


def mend_lag(endpoints):
    lags = [lag for engine in endpoints['query'] for lag in re.findall(r'^terrace_rule_mend_lag_seconds (\S+)$', get(engine + '/metrics'), re.M)]
    return max(map(float, lags), default=0)


def resident_mib(endpoints, role):
    return max(int(open(f'/proc/{p["pid"]}/statm').read().split()[1]) >> 8 for p in endpoints['processes'] if p['role'] == role)


def panel(endpoints):
    """Asks for a planned table, as a dashboard does."""
    began = time.time()
    try:
        answer = json.loads(get(endpoints['query'][0] + '/api/v1/query', query=rules_of('billing')['requests']))['terrace']
        return f'{answer["source"]}, {time.time() - answer["as_of"]:.0f} s old, in {time.time() - began:.2f} s'
    except OSError as e:
        return str(e)


def compare(endpoints, since, until):
    """Checks every 25th service at each of its group's times, including any that has no point."""
    points = wrong = 0
    for service in services_of(endpoints)[::25]:
        for name, expr in rules_of(service).items():
            stored = json.loads(get(endpoints['raw_query'] + '/api/v1/query', query=f'service:{name}{{service="{service}"}}[{int(until - since)}s]', time=until))
            stored = {(s['metric'].get('code'), t): float(v) for s in stored['data']['result'] for t, v in s['values']}
            phase = next(iter(stored))[1] % 60 if stored else 0
            first = since + 60 - (since - phase) % 60
            exact = json.loads(get(endpoints['raw_query'] + '/api/v1/query_range', query=expr, start=first, end=until, step=60))
            exact = {(s['metric'].get('code'), t): float(v) for s in exact['data']['result'] for t, v in s['values']}
            for key in stored.keys() | exact.keys():
                a, b = stored.get(key), exact.get(key)
                points += 1
                wrong += a is None or b is None or not (abs(a - b) <= 1e-9 * abs(b) or a != a and b != b)
    return f'{wrong} of {points} points differ from the raw store'


def main():
    file, stopped = f'{DIR}/endpoints.json', f'{DIR}/stopped'
    returns = os.path.exists(stopped)
    since = int(os.path.getmtime(stopped)) - 180 if returns else None
    if returns:
        print(f'the outage has lasted {(time.time() - os.path.getmtime(stopped)) / 60:.0f} minutes', flush=True)
        os.remove(file)
    else:
        os.makedirs(DIR, exist_ok=True)
    log = open(f'{DIR}/log', 'a')
    running = [subprocess.Popen([f'{BIN}/terrace', 'up', '--data', f'{DIR}/data', '--agents', str(AGENTS), '--endpoints-file', file, *FLAGS], stdout=log, stderr=log)]
    try:
        while not os.path.exists(file) and running[0].poll() is None:
            time.sleep(0.5)
        endpoints = json.load(open(file))
        history = int(time.time() - since) if returns else 360
        running.append(subprocess.Popen([f'{BIN}/terrace-fleet', 'write', '--endpoints', file, '--hosts-to', str(HOSTS), '--even', '--history', f'{history}s',
                                         '--duration', '1h', '--record', f'{DIR}/record-{int(time.time())}'], stdout=log, stderr=log))
        if not returns:
            time.sleep(45)
            write_rules(f'{DIR}/rules', services_of(endpoints))
            subprocess.run([f'{BIN}/terrace', 'plan', 'install', '--url', endpoints['query'][0], '--evaluate', f'{DIR}/rules'], stdout=log, stderr=log, check=True)
            since = int(time.time()) + 5
        before = counters(endpoints)
        for minute in range(MINUTES):
            time.sleep(60)
            after = counters(endpoints)
            spent = ', '.join(f'{name} {after[name] - before.get(name, 0):.0f}' for name in sorted(after))
            print(f'{minute + 1}: {spent}; mend lag {mend_lag(endpoints):.0f} s; engine {resident_mib(endpoints, "engine")} MiB; panel {panel(endpoints)}', flush=True)
            before = after
        print(compare(endpoints, since, int(time.time()) - 270))  # The latest host, a round and a turn take that long.
    finally:
        for process in reversed(running):
            process.send_signal(signal.SIGINT)
            process.wait()
        open(stopped, 'w').close()


signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
main()
