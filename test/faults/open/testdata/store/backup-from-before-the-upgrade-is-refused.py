#!/usr/bin/env python3
"""A raw node's folder from the third release is upgraded, lost, put back from a copy, and upgraded again.
An agent on its own refuses that store, and takes no writes. 40 s. control: the folder is not lost."""
import glob
import shutil
from harness import *


def scene(c):
    old, endpoints = os.path.join(c.folder, "old"), os.path.join(c.folder, "endpoints.json")
    up = subprocess.Popen([os.environ["RELEASE3"], "up", "--data", old, "--endpoints-file", endpoints])
    try:
        until(lambda: os.path.exists(endpoints), 60, "the third release")
        time.sleep(10)
    finally:
        up.terminate()
        up.wait(60)
    c.lay_out(engines=0, aggregators=0, controllers=0)
    raw, agent = c.raws[0], c.agents[0]
    send = lambda: write(agent, [({"__name__": "m", "host": "h"}, [(now(), 1)])])

    def upgrade_a_copy():
        shutil.rmtree(raw.data, ignore_errors=True)
        shutil.copytree(os.path.join(old, "raw"), raw.data)
        must("upgrade", raw.data, *glob.glob(os.path.join(old, "controller-*")))
    upgrade_a_copy()
    c.start()
    until(lambda: send()[0] == 204, 30, "a write")
    raw.stop()
    if not CONTROL:
        upgrade_a_copy()
    raw.start().ready()
    until(lambda: send()[0] == 204, 20)
    status, text = send()
    return status != 204, "the agent answers %d %s" % (status, text.strip())


run(scene)
