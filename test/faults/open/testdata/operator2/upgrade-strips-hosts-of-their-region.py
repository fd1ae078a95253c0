#!/usr/bin/env python3
"""After an upgrade no host has a region, for good. So a lost region gives no TerraceDataMissing, and its alerts resolve. About 5 minutes.

The region eu has 150 hosts, and us has 12, each with a firing alert. The machine of us then stops. The control is the same fleet,
begun on this release. With the argument `import`, the hosts' history is imported before they first write, in place of the upgrade.
"""
from harness import *

HOSTS = dict(eu=150, us=12)


def scene(folder):
    fleet, at = f"{folder}/fleet.yaml", {region: address() for region in HOSTS}
    with open(fleet, "w") as file:
        json.dump(dict(machines=[dict(name="eu", address=at["eu"], region="eu", run=dict(raw=1, controller=1, engine=1, aggregator=1, agent=1)),
                                 dict(name="us-core", address=address(), region="us", run=dict(aggregator=1)),
                                 dict(name="us", address=at["us"], region="us", run=dict(agent=1))]), file)
    labels = lambda name, region: [{"__name__": name, "job": "node", "host": f"{region}-{i}"} for i in range(HOSTS[region])]
    scrape = lambda region: [(l, [(time.time(), value)]) for name, value in (("up", 1), ("broken", int(region == "us"))) for l in labels(name, region)]

    def start(program=None):
        machines = {name: Up(f"{folder}/{name}", "--fleet", fleet, "--machine", name, verb="start", program=program) for name in ("us", "us-core", "eu")}
        return {name: machine.ready() for name, machine in machines.items()}
    importing = "import" in sys.argv
    if not CONTROL and not importing:
        old = start(os.environ["RELEASE3"])
        for region in HOSTS:
            write(old[region].agents[0], scrape(region))
        install(old["eu"].url, folder, "sum(up)", program=os.environ["RELEASE3"])
        for machine in old.values():
            machine.stop()
    machines = start()
    url = machines["eu"].url
    if importing and not CONTROL:
        blocks(f"{folder}/history", [(l, [(int(time.time()) - 5 * DAY, 1)]) for region in HOSTS for l in labels("up", region)])
        must("import", "--url", machines["eu"].raw, f"{folder}/history")

    def send(region):
        while True:
            push(machines[region].agents[0], scrape(region))
            time.sleep(5)
    for region in HOSTS:
        write(machines[region].agents[0], scrape(region))
        threading.Thread(target=send, args=[region], daemon=True).start()
    with open(f"{folder}/rules.yaml", "w") as file:
        json.dump(dict(groups=[dict(name="g", interval="15s", rules=[dict(alert="Broken", expr="max_over_time(broken[3m]) > 0")])]), file)
    must("plan", "install", "--url", url, "--evaluate", f"{folder}/rules.yaml")
    must("wait", "--url", url)
    firing = lambda name: [a for a in json.loads(http(url + "/api/v1/alerts")[1])["data"]["alerts"] if a["labels"]["alertname"] == name and a["state"] == "firing"]
    until("the alerts", lambda: len(firing("Broken")) == 12, 90, 1)
    time.sleep(30)
    say(command("host", "--url", url, "us-7")[1])
    machines["us"].stop()
    until(None, lambda: not firing("Broken"), 230, 2)
    held, paged = len(firing("Broken")), firing("TerraceDataMissing")
    say(paged)
    return held != 12 or not paged, "12 alerts held, and TerraceDataMissing", f"{held} alerts, and {len(paged)} TerraceDataMissing"


play(scene)
