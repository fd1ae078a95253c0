#!/usr/bin/env python3
"""A recording rule and the alert that reads it move to a group with a query_offset. The alert is evaluated again at
times that it has had, and pages again for an incident that it has resolved.

Control: their own group gets the offset. Takes 4 minutes."""
from paging import *


def story(rig):
    rig.cluster()
    start = float('inf')
    rig.send(lambda t: [(S('errors', host='a'), int(start < t <= start + 30))], history=400)
    rules = record('job:errors:sum', 'sum(errors)'), alert('Broken', 'job:errors:sum > 0')
    rig.install({'r.yaml': [group('prompt', '15s', *rules)]})
    start = time.time()
    rig.until(lambda: rig.paged('Broken', 'resolved'), 90, 'the resolve')
    edit = time.time()
    rig.install({'r.yaml': [group('prompt' if CONTROL else 'late', '15s', *rules, query_offset='1m')]})
    time.sleep(100)
    return rig.paged('Broken', since=edit), f"{len(rig.paged('Broken'))} pages for one incident"


run(story)
