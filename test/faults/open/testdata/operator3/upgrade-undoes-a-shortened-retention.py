#!/usr/bin/env python3
"""An admin's shorter retention goes back to a remembered flag at the upgrade from 0.4.0, with no word. About 15 s.

`terrace up --retention 90d`, then `terrace store retention 10d`, as the runbook advises for a full disk. 0.4.0 wrote no
retention-flag-0, so the old flag counts as new. With `restore`, the new release loses the raw node's disk instead, and a backup
that has 10d is restored. The control only restarts the new release.
"""
from harness import *


def scene(folder):
    restore, data = "restore" in sys.argv, f"{folder}/cluster"
    c = up(data, *SMALL, "--retention", "90d", program=os.environ["TERRACE" if CONTROL or restore else "RELEASE4"])
    must("store", "retention", "--url", c.raw, "10d")
    c.stop()
    if restore:
        must("backup", f"{data}/raw/store", f"{folder}/backup")
        shutil.rmtree(f"{data}/raw")
        must("restore", f"{folder}/backup", f"{data}/raw/store")
    kept = retention(up(data).raw)
    return kept != "10d", "10d", kept


play(scene)
