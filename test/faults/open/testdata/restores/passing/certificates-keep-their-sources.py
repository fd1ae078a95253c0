#!/usr/bin/env python3
"""Follows the manual with a fleet's certificates: rights, renewals, a change of sources, and a restore. About 4 minutes. It has no trigger to leave out."""
from harness import *


def scene(folder):
    os.chdir(folder)
    net, bad = address().rsplit(".", 1)[0], []

    def describe(web1):
        open("fleet.yaml", "w").write(f"""roles:
  agent: {{sources: ['host={{machine}}']}}
machines:
  - {{name: core, address: {net}.251, region: eu, run: {{raw: 1, controller: 1, engine: 1, aggregator: 1}}}}
""")
    describe("")
    ip = address()
    certs = lambda *a: command("certs", "--dir", "certs", *a)
    def expect(what, ok, saw=""):
        say("ok " if ok else "BAD", what, str(saw)[:300])
        bad.extend([what] * (not ok))
    expect("no sources, no certificate", (r := certs("agent:web-1"))[0] and not os.path.exists("certs/web-1/web-1.agent.pem"), r)
    for s in ("", "web-1", "host=", "host=a*b", "host={typo}"):
        say(repr(s), command("certs", "--dir", "odd", "--sources", s, "agent:x"))
    say(certs("raw:raw0", "controller:controller0", "aggregator:aggregator0", "engine:engine0"))
    say(certs("--sources", "host={id}", "agent:agent0"), certs("--sources", "instance=10.0.0.7:*", "--sources", "unlabelled", "--sources", "host=a b/é %41", "agent:agent1"), certs("--sources", "any", "agent:agent2"))
    ports = iter(range(7000, 8000, 2))
    def node(role, i, *flags):
        p = next(ports)
        return Node(folder, role, f"{role}{i}", f"{ip}:{p}", "--certs", f"{folder}/certs/{role}{i}", "--peer-listen", f"{ip}:{p + 1}", *flags)
    R, ADMIN = ["--raw-url", f"https://{ip}:7001"], ["--certs", "certs/admin"]
    raw, _ = node("raw", 0, "--max-memory=1GiB"), node("controller", 0, *R)
    node("aggregator", 0, *R, "--controllers", f"https://{ip}:7003")
    engine = node("engine", 0, *R, "--controllers", f"https://{ip}:7003").ready()
    agents = [node("agent", i, *R).ready() for i in range(3)]
    SOURCES = [{"host": "agent0"}, {"host": "agent00"}, {"instance": "10.0.0.7:9100"}, {"instance": "10.0.0.70:9100"}, {}, {"host": "a b/é %41"}, {"instance": "agent0"}, {"host": "x", "instance": "10.0.0.7:1"}]
    rights, record, rounds = [{0}, {2, 4, 5}, set(range(8))], set(), [0]

    def check(stage):
        rounds[0] += 1
        for i, agent in enumerate(agents):
            one = lambda j: (dict(SOURCES[j], __name__="m", id=f"{rounds[0]}-{i}-{j}"), [(time.time(), 1)])
            got = [until("a verdict", lambda: (c := push(agent.write, [one(j)])[0]) not in (0, 503) and c, 90) for j in range(8)]
            record.update(f"{rounds[0]}-{i}-{j}" for j in range(8) if got[j] == 204)
            expect(f"{stage}: agent{i}", got == [204 if j in rights[i] else 400 for j in range(8)], got)
        have = {s["metric"]["id"] for s in answered(raw.url, "m[1h]", draw="true", time=time.time() + 1).result}
        expect(f"{stage}: stored", have == record, have ^ record)
    check("new")
    say(push(agents[0].write, [({"__name__": "n", "host": h}, [(time.time(), 1)]) for h in ("other", "agent0")]), answered(raw.url, "n", time=time.time() + 1).result)
    must("backup", f"{raw.data}/store", "backup")
    def restart():
        for a in agents:
            a.stop(), a.start().ready()
    for flags in (["--renew"], ["--valid", "9y"], ["--renew", "--sources", "any"], ["--renew", "agent:agent0"], ["--sources", "host=zz"]):
        say(flags, certs(*flags))
        restart(), check(" ".join(flags))
    say(command("status", "--url", engine.url)[1])
    say(certs("--sources", "host={id}", "--sources", "host=x", "agent:agent0"))
    rights[0].add(7)
    t = time.time()
    expect("a wider certificate is taken up without a restart", until(None, lambda: push(agents[0].write, [({"__name__": "n", "host": "x"}, [(time.time(), 1)])])[0] == 204, 100, 1), time.time() - t)
    check("widened")
    raw.stop(), must("restore", "--replace", "backup", f"{raw.data}/store"), raw.start().ready()
    say(command("store", "clear-gap", "--url", R[1], *ADMIN, "--all", timeout=200))
    check("restored")
    rights_of = lambda f: re.findall(r"terrace-source:[^,\s]*", subprocess.run(f"openssl x509 -noout -text -in {f}", shell=True, capture_output=True, text=True).stdout)
    open("fleet.yaml", "a").write(f"  - {{name: 'web{{1..2}}', address: '{net}.{{252..253}}', region: eu, run: {{agent: 1}}}}\n")
    for flags in (["--fleet", "fleet.yaml"], ["--renew"], ["--renew", "--fleet", "fleet.yaml"], ["--renew", "--fleet", "fleet.yaml", "--sources", "any"]):
        r = command("certs", "--dir", "fc", *flags)
        expect(f"fleet {flags}", (g := rights_of("fc/web2/*.agent.pem")) == ["terrace-source:///host=web2"], (g, r))
    say(command("certs", "--dir", "fc", "--fleet", "fleet.yaml", "--machine", "web2", "--sources", "host=q"), rights_of("fc/web2/*.agent.pem"))
    for flags in (["--renew"], ["--fleet", "fleet.yaml"]):
        say(flags, command("certs", "--dir", "fc", *flags), rights_of("fc/web2/*.agent.pem"))
    return bad, "rights as listed", bad or "so"


play(scene)
