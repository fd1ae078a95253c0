#!/usr/bin/env python3
"""Pods end and return, through either agent, past cuts, kills of raw nodes and aggregators, and a rebuild. About 8 minutes.

usage: [bucket] [markers] [control]. Without `markers` a third end with no staleness marker, so a warning of overdue sources is right.
 Summaries are compared with the record of acknowledged writes. In the control no pod returns.
"""
import collections
from harness import *
BUCKET = "bucket" in sys.argv
STALE = struct.unpack("<d", struct.pack("<Q", 0x7FF0000000000002))[0]
EXPRS = ["sum(count_over_time(p[1m]))", "sum(sum_over_time(p[1m]))", "count(p)", "sum(p)"]


def scene(folder):
    c = Cluster(folder, agents=2, aggregators=2, raws=2 if BUCKET else 1, bucket=BUCKET and minio(folder)("s"), raw_flags=["--max-memory=256MiB", *["--logs=2"] * BUCKET])
    rnd, record, over, bad, done, counts = random.Random(71), collections.defaultdict(dict), threading.Event(), [], [0], collections.Counter()

    def sender():
        t, live, ended, n = int(time.time()) // 3 * 3 + 1, {}, [], 0
        while not over.is_set():
            time.sleep(max(0, t - time.time()))
            for _ in range(15):
                live[n], n = (3, n % 2), n + 1
            for _ in range(10 if len(ended) > 100 and not CONTROL else 0):
                live[ended.pop(rnd.randrange(len(ended)))] = (2, rnd.randrange(2))
                counts["returns"] += 1
            batch = [[], []]
            for i, (left, agent) in list(live.items()):
                if left or i % 3 or "markers" in sys.argv:
                    batch[agent].append((i, i + 1 if left else STALE))
                live[i] = (left - 1, agent)
                if not left:
                    del live[i]
                    ended.append(i)
            for agent, pods in zip(c.agents, batch):
                try:
                    write(agent.write, [({"__name__": "p", "instance": f"pod{i}:80"}, [(t, v)]) for i, v in pods], 200)
                except Harness as e:
                    bad.append(str(e))
                for i, v in pods:
                    record[i][t] = v
            done[0], t = t, t + 3
    threading.Thread(target=sender, daemon=True).start()
    began = int(time.time()) // 15 * 15
    install(c.url, folder, *EXPRS, history="1h")

    def want(expr, t):
        pods = [dict(r) for r in list(record.values())]
        if "over_time" in expr:
            vs = [v for r in pods for x, v in r.items() if t - 60 < x <= t and v == v]
        else:
            vs = [r[x] for r in pods if (x := max((x for x in r if t - 300 < x <= t), default=0)) and r[x] == r[x]]
        return len(vs) if "count" in expr else sum(vs)

    def check(stage):
        end = done[0] // 15 * 15
        code, out = command("wait", "--url", c.url, "--timeout", "90s")
        for expr in EXPRS:
            a = answered(c.url, expr, start=began, end=end, step=15)
            got = {int(t): float(v) for s in a.result for t, v in s["values"]}
            wrong = [(t - began, got.get(t, 0), w) for t in range(began, end + 1, 15) if got.get(t, 0) != (w := want(expr, t))]
            counts["points"] += len(got)
            counts["warned"] += bool(a.warnings)
            if wrong or any("markers" in sys.argv or "overdue together" not in w for w in a.warnings) or a.terrace.get("source") != "summary":
                bad.append(f"{stage} {expr}: {wrong[:4]} {a.warnings} {a.terrace} {code} {out[-200:]}")
                say(bad[-1])
        say(stage, len(record), "pods", dict(counts), a.terrace)

    def cut():
        counts["fills"] += 1
        def least():
            rows = [l.split() for l in command("store", "status", "--url", c.raw.url)[1].splitlines() if l[:1].isdigit()]
            return [int(r[4]) for r in rows]
        peak, fallen = {}, set()
        for b in range(600):
            for log, n in enumerate(least() if b % 5 == 0 else []):
                fallen.update([log] * (n < peak.get(log, 0) / 2))
                peak[log] = max(n, peak.get(log, 0))
            if len(fallen) == 1 + BUCKET:
                break
            t = time.time() - 7200
            write(c.agents[0].write, [({"__name__": "filler", "host": f"f{b % 16}", "k": f"{counts['fills']}-{b}-{k}", "pad": "x" * 150 + str(k)}, [(t, 1)]) for k in range(3000)], 120)
        else:
            raise Harness("no cut")
        say(command("store", "status", "--url", c.raw.url)[1])
    time.sleep(50), check("start")
    cut(), time.sleep(30), check("cut")
    c.raw.kill(), time.sleep(14), c.raw.start().ready(), time.sleep(20), check("raw killed")
    [a.kill() for a in c.aggregators], shutil.rmtree(c.aggregators[0].data), [a.start() for a in c.aggregators], time.sleep(25), check("aggregators killed, one emptied")
    cut()
    must("plan", "install", "--rebuild", "--url", c.url, f"{folder}/queries.yaml"), time.sleep(10), check("rebuild")
    [n.stop() for n in c.nodes() if n not in c.agents], [n.start() for n in c.nodes() if n not in c.agents], time.sleep(30), check("all restarted")
    must("plan", "install", "--rebuild", "--url", c.url, f"{folder}/queries.yaml"), time.sleep(10), check("second rebuild")
    over.set()
    return bad, "every pod counted once", f"{len(record)} pods, {dict(counts)}, {len(bad)} faults {bad[:1]}"


play(scene)
