#!/usr/bin/env python3
"""The last file under scrape_config_files is removed, as when a host's only exporter is uninstalled. About 20 s.

Prometheus reloads and starts. The agent refuses the reload and goes on writing up = 0. At its next start it exits, and so takes no
Remote Write either. With `control` another job stays. Needs TERRACE and PROMETHEUS."""
from harness import *

def check(rig):
    page = ["temperature 1\n"]
    at = rig.exporter(lambda path: page[0])
    os.mkdir(rig.path("jobs"))
    rig.file("jobs/a.yml", {"scrape_configs": [{"job_name": "a", "scrape_interval": "1s", "static_configs": [{"targets": [at]}]}]})
    if CONTROL:
        rig.file("jobs/b.yml", {"scrape_configs": [{"job_name": "b"}]})
    config = {"scrape_config_files": ["jobs/*.yml"]}
    raw = rig.store()
    agent, prometheus = rig.agent("--scrape-config", rig.file("scrape.yml", config)), rig.prometheus("p", config)
    write(agent.url, [({"__name__": "first"}, [(time.time(), 1)])])
    until("the target", lambda: number(raw.url, "up") == 1 == number(prometheus.url, "up"))
    os.remove(rig.path("jobs/a.yml"))
    reloaded = call(agent.url + "/-/reload", b"")
    if call(prometheus.url + "/-/reload", b"")[0] != 200:
        raise Broken("Prometheus refuses it too")
    time.sleep(3)
    page[0] = None
    time.sleep(6)
    down = number(raw.url, "count(up == 0)")
    stop(prometheus)
    prometheus.again()
    stop(agent)
    try:
        agent.again()
        failure = None
    except Broken as cause:
        failure = str(cause).strip().splitlines()[-1]
    return down or failure, f"reload: {reloaded}; targets down: {down:.0f}; next start: {failure or 'ready'}"

main(check)
