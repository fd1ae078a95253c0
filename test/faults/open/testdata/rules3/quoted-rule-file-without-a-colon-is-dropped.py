#!/usr/bin/env python3
"""A rule file whose `expr` lacks its colon is still dropped with exit 0 if its keys are quoted, as jsonnet writes them. Its alert is resolved.

Control: the keys are bare. Takes a minute."""
from paging import *

QUOTED = '"groups":\n- "interval": "15s"\n  "name": "g"\n  "rules":\n  - "alert": "A"\n    "expr": "vector(1)"\n'
USUAL = 'groups:\n- name: g\n  interval: 15s\n  rules:\n  - alert: A\n    expr: vector(1)\n'


def story(rig):
    rig.cluster()
    text, other = USUAL if CONTROL else QUOTED, {'b.yaml': [group('o', '15s', record('a:b', 'vector(1)'))]}
    rig.install({'a.yaml': text, **other})
    rig.until(lambda: rig.paged('A'), 60, 'the page')
    rig.put('rules/a.yaml', text.replace('expr:', 'expr').replace('"expr":', '"expr"'))
    out = rig.cli('plan', 'install', '--url', rig.url('engine1'), '--evaluate', rig.path('rules'), must=False)
    resolved = rig.wait(lambda: rig.paged('A', 'resolved'), 20)
    return resolved, f'{len(resolved)} resolved; the install said {out[:100]!r}'


run(story)
