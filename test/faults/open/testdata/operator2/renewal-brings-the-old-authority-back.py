#!/usr/bin/env python3
"""After the four steps of docs/tasks/secure.md for a new authority, the next renewal by that page lets the old keys in again. About 40 s.

Step 4 replaces only authority.pem where one renews. `terrace certs` there keeps each folder's old ca.pem and certificates, exits 0,
and says to copy them. The control renews in the new folder instead.
"""
from harness import *


def scene(folder):
    host, fleet, old, new, etc = address(), f"{folder}/fleet.yaml", f"{folder}/certs", f"{folder}/new", f"{folder}/etc"
    with open(fleet, "w") as file:
        json.dump(dict(machines=[dict(name="core", address=host, run=dict(raw=1, controller=1, engine=1, aggregator=1, agent=1))],
                       roles=dict(raw=dict(flags={"max-memory": "1GiB"}), engine=dict(flags=dict(disk="2GiB")), aggregator=dict(flags=dict(disk="1GiB")))), file)
    must("certs", "--dir", old, "--fleet", fleet)
    shutil.copytree(f"{old}/core", etc)
    shutil.copytree(f"{old}/admin", f"{folder}/retired")
    Up(f"{folder}/core", "--fleet", fleet, "--machine", "core", "--certs", etc, verb="start").ready()
    admitted = lambda certs: command("store", "status", "--url", f"https://{host}:8510", "--certs", certs)[0] == 0
    if not admitted(f"{folder}/retired"):
        raise Harness("the first admin is refused")

    must("certs", "--dir", new, "--fleet", fleet)                                   # Step 1
    for place in (etc, f"{folder}/retired"):
        with open(f"{place}/ca.pem", "a") as file:
            file.write(open(f"{new}/core/ca.pem").read())
    time.sleep(4)
    shutil.copytree(f"{new}/core", etc, dirs_exist_ok=True, ignore=shutil.ignore_patterns("ca.pem"))  # Step 2
    time.sleep(4)
    shutil.copy(f"{new}/core/ca.pem", etc)                                          # Step 3
    time.sleep(4)
    shutil.copy(f"{new}/authority.pem", old)                                        # Step 4
    if admitted(f"{folder}/retired") or not admitted(f"{new}/admin"):
        raise Harness("the move did not take")

    renewing = new if CONTROL else old   # "To renew, run terrace certs --dir certs again, and copy each folder over the old one."
    code, said = command("certs", "--dir", renewing)
    say(code, said)
    if code == 0:
        shutil.copytree(f"{renewing}/core", etc, dirs_exist_ok=True)
    time.sleep(4)
    retired, present = admitted(f"{folder}/retired"), admitted(f"{new}/admin")
    return retired or not present, "the old admin key refused, the new one taken", f"old taken: {retired}, new taken: {present}"


play(scene)
