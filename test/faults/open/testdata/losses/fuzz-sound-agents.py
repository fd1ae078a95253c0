#!/usr/bin/env python3
"""Sound agents restart, crash and change release around losses of the store. None may have to be given up, and no sample may be lost.
usage: fuzz-sound-agents.py SEED [old]. With `old` all nodes are 0.5.0.
With `disks` agents also go back to old or empty disks, and then each lost sample must come with a gap that names an agent. It takes about 4 minutes."""
from harness import *
NEW, OLD = os.environ["TERRACE"], os.environ["RELEASE6"]
seed = int(sys.argv[1]) if sys.argv[1:] else 13
rng = random.Random(seed)
if "old" in sys.argv:
    NEW = os.environ["TERRACE"] = OLD


def scene(folder):
    fault, roll, on_bucket = ["replace", "blind", "snapshot"][seed % 3], seed % 4 == 3, seed % 5 == 0
    logs, twice = rng.choice([1, 4]), rng.random() < .4
    say(fault, "roll", roll, "bucket", on_bucket, "logs", logs, "twice", twice)
    url = minio(folder) if on_bucket else None
    c = Cluster(folder, agents=2, bucket=url and url("t"), raw_flags=[f"--logs={logs}"], program=OLD if roll else NEW)
    server = next((p for p in sys.modules["harness"]._running if p.program == os.environ["MINIO"]), None)
    disk = f"{folder}/minio" if on_bucket else c.store
    install(c.url, folder, "sum(load)", wait=False)
    acked, going, began = {}, [True], time.time()

    def sender(host, agents, ends=1e18):
        n = 0
        while going[0] and time.time() < ends:
            t, n = round(time.time(), 3), n + 1
            while going[0]:
                if push(c.agents[agents[n % len(agents)]].write, [({"__name__": "load", "host": host}, [(t, n)])])[0] // 100 == 2:
                    acked.setdefault(host, {})[round(t * 1000)] = str(n)
                    break
                time.sleep(.5)
            time.sleep(1)
    def spawn(*a): threading.Thread(target=sender, args=a, daemon=True).start()
    for a in [("a", [0]), ("b", [1]), ("shared", [0, 1])]: spawn(*a)
    def events(count):
        for _ in range(count):
            agent, how = rng.choice(c.agents), rng.choice(["stop", "stop", "kill"])
            spawn(f"pod{rng.randrange(10**6)}", [rng.randrange(2)], time.time() + 3)
            time.sleep(rng.uniform(1, 4))
            getattr(agent, how)()
            if "disks" in sys.argv:
                kept, fate = agent.data + ".old", rng.choice(["old", "old", "empty", "same"])
                if not os.path.exists(kept): shutil.copytree(agent.data, kept)
                elif fate != "same":
                    shutil.rmtree(agent.data); how += " " + fate
                    if fate == "old": shutil.copytree(kept, agent.data)
            if roll and rng.random() < .6: agent.program = NEW
            agent.start().ready()
            say(how, agent.name, "old" if agent.program == OLD else "new")
    time.sleep(4); events(1)
    if fault == "snapshot":
        holder = server or c.raw
        holder.signal(signal.SIGSTOP); time.sleep(.3); shutil.copytree(disk, f"{folder}/snap"); holder.signal(signal.SIGCONT)
    else:
        must("backup", c.store, f"{folder}/backup", program=c.raw.program)
    if roll:
        c.raw.stop(); c.raw.program = NEW; c.raw.start().ready()
    events(6 if 'disks' in sys.argv else 3)
    for turn in range(1 + twice):
        time.sleep(rng.choice([0, 10]) if 'disks' in sys.argv else 10)
        down = [a for a in c.agents if rng.random() < .4]
        for a in down: a.stop()
        if fault == "snapshot":
            (server or c.raw).kill(); shutil.rmtree(disk); shutil.copytree(f"{folder}/snap", disk); (server or c.raw).start()
        else:
            c.raw.stop()
            if fault == "blind" and not on_bucket: shutil.rmtree(c.store)
            must("restore", "--replace", f"{folder}/backup", c.store)
            c.raw.start()
        c.raw.ready()
        for a in down: a.start().ready()
        say("lost the store; down were", [a.name for a in down])
        time.sleep(rng.choice([0, 8])); events(0 if 'disks' in sys.argv else rng.randrange(3))
    cleared, output = clear_gaps(c.raw.url, seconds=190)
    if not cleared:
        say(output, command("store", "status", "--url", c.raw.url)[1])
    going[0] = False; time.sleep(3)
    got = {json.loads(k)["host"]: v for k, v in samples(c.raw.url, "load", 3600, draw="true").items()}
    lost = {h: n for h, points in acked.items() if (n := sum(got.get(h, {}).get(t) != v for t, v in points.items()))}
    return (cleared and lost) if 'disks' in sys.argv else (not cleared or lost), "no give-up and no loss", f"cleared={cleared} lost={lost} of {sum(map(len, acked.values()))} {'' if cleared else output.strip().splitlines()[-1]}"


play(scene)
