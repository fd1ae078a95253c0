#!/usr/bin/env python3
"""Agents lose their disks, or stay down, at different moments around a loss of the store. About 7 minutes.

usage: [bucket] [unreadable|snapshot] [alone]. With `alone`, the aggregator is lost too, so an agent may go unnamed.
Each agent has a host with 10 samples before the backup and 50 after. A rival offers second values throughout.
Each host must get all its samples back, or its agent must be named until it is given up. No query that is not for drawing may pass meanwhile.
"""
from harness import *

# The steps at each moment: before the backup, after the writes, while the store is lost, and once it is back.
STORIES = {
    "sound": ("", "", "", ""), "restarted": ("", "", "kill", "start"), "emptied-long-ago": ("kill empty start", "", "", ""),
    "refilled": ("", "kill empty start write refill", "", ""), "refilled-and-restarted": ("", "kill empty start write refill", "kill", "start"),
    "emptied": ("", "", "kill empty", "start"), "emptied-and-started-in-the-outage": ("", "", "kill empty start", ""),
    "emptied-twice": ("", "", "kill empty", "start write kill empty start write kill start"),
    "emptied-before-it-could-refill": ("", "kill empty", "start", ""), "on-an-old-disk": ("save", "", "kill back", "start"),
    "moved-to-an-unknown-agent": ("", "", "kill", ""),
}


def scene(folder):
    bucket = minio(folder)("store") if "bucket" in sys.argv else None
    c = Cluster(folder, agents=len(STORIES) + 2, raws=2 if bucket else 1, bucket=bucket, raw_flags=["--logs=3"] * bool(bucket))
    now, agents, (former, rival) = int(time.time()), dict(zip(STORIES, c.agents)), c.agents[-2:]
    series = lambda host: {"__name__": "m", "host": host}

    def act(moment):
        for host, agent in agents.items():
            for step in STORIES[host][moment].split():
                {"kill": agent.kill, "empty": lambda: shutil.rmtree(agent.data), "start": lambda: (agent.start(), time.sleep(2)), "refill": lambda: time.sleep(25),
                 "write": lambda: (push(agent.write, [(series(host), [(time.time(), 0)])]), time.sleep(3)),
                 "save": lambda: (agent.stop(), shutil.copytree(agent.data, agent.data + ".old"), agent.start().ready()),
                 "back": lambda: (shutil.rmtree(agent.data), os.rename(agent.data + ".old", agent.data))}[step]()

    for host, agent in agents.items():
        write((former if "moved" in host else agent).write, [(series(host), [(now - 900 + i, 1) for i in range(10)])])
    former.stop()  # It would fetch the moved host's later samples.
    act(0)
    time.sleep(10)
    disk = f"{folder}/minio/metrics/store" if bucket else c.store
    if "snapshot" in sys.argv:
        [raw.stop() for raw in c.raws], shutil.copytree(disk, f"{folder}/snapshot"), [raw.start() for raw in c.raws], [raw.ready() for raw in c.raws]
    else:
        must("backup", c.store, f"{folder}/backup")
    for i in range(10):
        for host, agent in agents.items():
            write(agent.write, [(series(host), [(now - 600 + 5 * i + j, 1) for j in range(5)])])
    time.sleep(90)
    act(1)
    [raw.kill() for raw in c.raws]
    act(2)
    if "alone" in sys.argv:
        c.aggregators[0].kill(), shutil.rmtree(c.aggregators[0].data), c.aggregators[0].start()
    if "unreadable" in sys.argv or "snapshot" in sys.argv:
        shutil.rmtree(disk)
    if "snapshot" in sys.argv:
        shutil.copytree(f"{folder}/snapshot", disk)
    else:
        must("restore", "--replace", f"{folder}/backup", c.store)
    [raw.start() for raw in c.raws], [raw.ready() for raw in c.raws]
    former.start()
    act(3)
    counts = lambda a: {s["metric"]["host"]: float(s["value"][1]) for s in a.result}
    total, taken, short, end = "sum_over_time(m[1h])", set(), None, time.time() + 170
    while time.time() < end:
        taken.update(host for host in agents if push(rival.write, [(series(host), [(now - 600, 1000)])])[0] // 100 == 2)
        if (a := ask(c.url, total, time=now)).ok and set(counts(a).values()) != {60}:
            short = counts(a)
        time.sleep(3)
    listing = command("store", "clear-gap", "--url", c.raw.url, "--all", "--dry-run")[1]
    have = counts(answered(c.url, total, time=now, draw="true"))
    named = {host for host, agent in agents.items() if re.search(rf"\b{agent.name}\b", listing)}
    say("samples:", have, "named:", named)
    faults = {"silently short": sorted(h for h in agents if have.get(h) != 60 and h not in named), "replaced": sorted(taken), "answered short": short}
    say("named, though all is back:", sorted(h for h in named if have.get(h) == 60))
    must("store", "clear-gap", "--url", c.raw.url, "--all", *[f"--give-up={agents[host].name}" for host in named], timeout=100)
    faults["refused after the giving up"] = not until(None, lambda: ask(c.url, total, time=now).ok, 60)
    if "alone" in sys.argv:
        say("unnamed:", faults.pop("silently short"))
    return any(faults.values()), "none of these", faults


play(scene)
