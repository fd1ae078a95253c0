"""A backup that the new binary makes of a 0.4.1 store, before the upgrade, cannot take the cluster back. It takes about 20 s.

The manual's first step is "make a backup", and going back "takes a backup from before the upgrade". It does not say with which binary.
Some release must be able to restore that backup for 0.4.1, or the backup must be refused. With `control` 0.4.1 makes the backup.
"""
from harness import *
OLD = os.environ["RELEASE5"]


def scene(folder):
    data, store = f"{folder}/cluster", f"{folder}/cluster/raw/store"
    old = up(data, *SMALL, program=OLD)
    write(old.agents[0], [({"__name__": "m", "host": "web-1"}, [(time.time(), 1)])])
    code, output = command("backup", store, f"{folder}/backup", program=OLD if CONTROL else None)
    say(output)
    if code:
        return False, "a refusal", "a refusal"
    old.stop()
    up(data).stop()
    for name, program in (("0.4.1", OLD), ("the new release", None)):
        code, output = command("restore", "--replace", f"{folder}/backup", store, program=program)
        say(f"a restore by {name}:", code, output.strip()[:200])
        if code:
            continue
        node = Node(f"{data}", "raw", "raw", f"{address()}:8500", "--max-memory=1GiB", program=OLD)
        if until(None, lambda: ask(node.url, "count_over_time(m[1h])", draw="true").value == 1, 20):
            return False, "0.4.1 serves the sample", "it does"
        say(node.output()[-250:])
        node.stop()
    return True, "0.4.1 serves the sample", "it can neither restore the backup, nor open what the new release restores"


play(scene)
