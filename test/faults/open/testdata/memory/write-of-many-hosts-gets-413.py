#!/usr/bin/env python3
"""A write within the limits, of 100 hosts whose labels compress badly, gets 413 from the agent though each host's part is small.
Takes 15 s. The control's labels are as long, but compress. CEILING and SERIES set the sizes."""
from harness import *

def scene(folder):
    h, now, count = address(), int(time.time()), int(os.environ.get("SERIES", 100000))
    raw = Node(folder, "raw", "raw", h + ":8500", "--max-memory=6GiB").ready()
    agent = Node(folder, "agent", "agent", h + ":9201", "--raw-url", raw.url, "--max-memory=" + os.environ.get("CEILING", "256MiB")).ready()
    code, text = push(agent.write, [({"__name__": "m", "host": f"a{i % 100}", "id": f"{i:0200}" if CONTROL else os.urandom(100).hex()}, [(now, 1)]) for i in range(count)])
    return code != 204, 204, f"{code} {text[:200]}"
play(scene)
