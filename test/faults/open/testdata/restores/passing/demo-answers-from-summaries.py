#!/usr/bin/env python3
"""Asks each query of a running `terrace up --demo`, at an instant and as a graph. usage: DATA. A few seconds."""
import collections
from harness import *
seen = collections.Counter()
for url in json.load(open(sys.argv[1] + "/endpoints.json"))["query"]:
    for q in json.loads(http(url + "/api/terrace/v1/plan")[1])["active"]["report"]["queries"]:
        end = int(time.time()) // 60 * 60
        for form in ({}, dict(start=end - 3000, end=end, step=60)):
            a = ask(url, q["expr"], **form)
            key = (a.code, a.terrace.get("source"), len(a.warnings), bool(a.result))
            seen[key] += 1
            if key != (200, "summary", 0, True):
                print(q["name"], q["expr"], form, key, a.warnings, a.terrace.get("reason"))
print(dict(seen))
sys.exit(any(k[:3] != (200, "summary", 0) for k in seen))
